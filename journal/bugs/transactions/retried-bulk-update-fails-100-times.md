# A retry that rolls a large UPDATE back to a savepoint keeps getting 40001

Found by an independent tester (a model). Two pgbench clients ran `BEGIN; SELECT ... FOR UPDATE; SAVEPOINT s; UPDATE` of 60,000 rows`; ROLLBACK TO s; ...; COMMIT`
beside small writers. Without faults, a transaction took 73 to 97 tries on one connection; with faults, some used all 100. Without the `ROLLBACK TO`, it took 2.
d124d5a has the bug too. No result was wrong.

**Cause.** From its third attempt, a transaction [keeps its row locks at `ROLLBACK TO`](../locks/savepoint-rollback-keeps-locks.md), but only those in the lock table.
Once a transaction holds more than 8 MiB on a node, or less on a small one, its running statement [spills its writes](../../decisions/large-write-sets.md), and each spilled key also stands for its lock.
`rollBackSpill` drops those keys in every attempt, and tracks a read of all their columns instead. Any later commit to one of those rows then fails the validation.
The rollback of an `EXCEPTION` block calls the same function.

**Fix.** `rollBackSpill` also grants a retry an implicit shared range lock for each of those reads. In one run of the tester's script with a prototype, no transaction took more than 5 tries.
That prototype was first put aside for two doubts, which hold for every range lock of a retry:

- The range is granted without waiting, and its key filter also matches rows that others have written. Those meet the lock at their commit, and the read is still validated.
- A writer can take its row lock and then wait for the range. If the retry writes that row, the younger of the two loses a deadlock, so the oldest transaction still finishes.

**Cost.** Writers of those rows, and of a few others that the filter matches, wait for the retry, but at most 1 s while it is idle.

**Test.** `sim.TestRetryKeepsSpilledLocksAtRollbackToSavepoint`.
