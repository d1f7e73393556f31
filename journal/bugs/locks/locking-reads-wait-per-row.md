# A locking read waited a second for each row of one writer

**Found by** an independent tester (a model), on real processes, before a release.

**Symptom.** An active transaction had updated a table. With `spate.locking_reads`, a plain query that looked up 10 of its rows took 10.3 s, and one with 50 reached
its timeout of 15 s. Without the setting both took at most 0.1 s.

**Cause.** A [shared learned lock](../../decisions/locking-reads.md) waits a second before it gives way to a lasting holder. That second started again with each operation.

**Fix.** The participant reports such a wait, and the transaction takes no further lock of that kind. Both queries take about 1.1 s. The flag is the coordinator's,
because one per participant would still cost a second for each node. `TestLockingReadsOfManyRowsWaitOnceForLongWriter` fails without it.

**Cost.** The later reads of that transaction are only validated, so it can get `40001`, like any that lasts over 1 s.
