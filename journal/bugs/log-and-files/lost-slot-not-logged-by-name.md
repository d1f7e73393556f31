# A lost slot was logged without its name

Found by an independent tester (a model). With a running controller, recovery stopped with `log slot below the recorded end holds no data`, not with the documented message.

**Cause.** Only the seal reported `ErrLostSlot`. It starts above the slots that a heartbeat has reported, so replay met the gap instead.

**Fix.** Replay's error has the documented text and the object's name too.

**Cost.** None.

**Test.** `TestLegacyGapOfAnyLengthAndPositionIsReported`.
