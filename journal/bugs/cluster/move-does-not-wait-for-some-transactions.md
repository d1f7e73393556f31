# A move did not wait for some interactive transactions

Found by an independent tester (a model). One with 300 reads, or with an advisory lock in another partition, was aborted
after 150 ms instead of 2 s.

**Cause.** They were excluded from the wait, the first to bound the cost of a poll. So was a writer with a fixed snapshot.

**Fix.** None is excluded. Beyond 256 reads, a poll examines the partitions that were read instead of the keys.

**Cost.** None.

**Test.** `sim.TestPlannedMoveWaitsForEveryInteractiveWriter`.
