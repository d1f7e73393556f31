# A hot show waits up to a minute for the backoff of earlier splits

Found by an independent tester (a model). With shows that became hot within 4 s of the previous split, the splits took 2.3, 1.9, 4.8, 14.9 and over 40 s, while five of six nodes were idle.

**Cause.** A split counts as useless if a child has two thirds of the parent's load, also when that load is on other keys. Each such split multiplies the children's backoff by four.

**Open.** Back off only if the same keys stay hot; `TestSplitsThatDoNotSpreadLoadBackOff` must still pass. No fix was tried: it changes a load policy, which needs the spike measured before and after on a quiet machine.

**Test.** `allocator.TestKnownBugSplitsAfterShiftsOfHotKeysBackOff`.
