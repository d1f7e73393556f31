# A retry that rolls a large UPDATE back to a savepoint keeps getting 40001

Found by an independent tester (a model). Two pgbench clients ran `BEGIN; SELECT ... FOR UPDATE; SAVEPOINT s; UPDATE` of 60,000 rows`; ROLLBACK TO s; ...; COMMIT`
beside small writers. Without faults, a transaction took 73 to 97 tries on one connection; with faults, some used all 100. Without the `ROLLBACK TO`, it took 2.
d124d5a has the bug too. No result was wrong. The bug is open.

**Cause.** From its third attempt, a transaction [keeps its row locks at `ROLLBACK TO`](../locks/savepoint-rollback-keeps-locks.md), but only those in the lock table.
Once a transaction holds more than 8 MiB on a node, or less on a small one, its running statement [spills its writes](../../decisions/large-write-sets.md), and each spilled key also stands for its lock.
`rollBackSpill` drops those keys in every attempt, and tracks a read of all their columns instead. Any later commit to one of those rows then fails the validation.
The rollback of an `EXCEPTION` block calls the same function.

**Tried.** A prototype in which `rollBackSpill` also grants a retry an implicit shared range lock for each of those reads. In one run of the tester's script without faults,
no transaction took more than 5 tries. It was not kept, because it had no independent review and no fault test, and it changes who waits for whom:

- It grants the range without `FindRangeBlocker`, and its key filter also matches rows that other transactions may already have written.
- A writer that waited for the spill can take its row lock and then wait for the range, which is a deadlock if the retry writes that row.

**Test.** `sim.TestKnownBugRetryLosesSpilledLocksAtRollbackToSavepoint` passes while the bug shows. It also checks that a retry keeps the locks of 10 rows.
