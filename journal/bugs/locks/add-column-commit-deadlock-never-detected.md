# The commit of ADD COLUMN deadlocked with a holder

Found by an independent tester (a model). [Holds](../schema-changes/add-column-commits-serialization-cycle.md) caused it. A transaction ran `SELECT *` and then waited for a row
that a migration had filled. The migration's commit waited for that transaction, and neither ended.

**Cause.** A transaction without locks starts no deadlock probe, and a hold did not count as a lock.

**Fix.** It counts. If the migration is the youngest of the cycle, only its wait ends, like an attempt that times out, so the holder is
always the one that gets `40001`. One must: the holder has read the old columns, and writes after the migration.

**Cost.** Waiting holders send probes.

**Test.** `sim.TestAddColumnCommitsWhileHolderWaitsForItsLock`.
