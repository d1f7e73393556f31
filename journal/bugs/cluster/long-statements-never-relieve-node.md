# A node that is saturated by queries of 25 ms sheds no load

Found by an independent tester (a model). Under 16 clients, the loads of three nodes stayed at 1.0, 0.0 and 0.0. With queries of 1 ms, the partition was split after 4 s.

**Cause.** The first eight transactions of a partition in each report are never sampled, whatever their CPU time, and a partition without samples is not split.

**Open.** Sample by the time that transactions take. No fix was tried: it changes a load policy, which needs the spike measured before and after on a quiet machine.

**Test.** `participant.TestKnownBugPartitionOfFewLongStatementsHasNoSamples`.
