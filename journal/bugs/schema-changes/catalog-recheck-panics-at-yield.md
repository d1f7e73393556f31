# The repeated read of a system table panics when it yields

Found by an independent tester (a model). A writer reads `pg_class WHERE relname = ANY (...)`, an unrelated `CREATE TABLE` commits, and the writer's `COMMIT` gets `40001`. With 600 tables, `IN` suffices. 0.5.0 commits.

**Cause.** A commit repeats such a read in the latest catalog, with a `catalogReader` as its transaction. `Execution.Yield` calls `ValidateOverdueReads`, which that inherits from a nil `kv.Txn`.
The panic is recovered and discarded, and the result counts as changed, so the error is safe.

**Open.** No fix was tried. Implementing the method is not enough: the panic is also what ends a slow check under the join lock, whose 250 ms are tested only between checks.
The method must fail after that deadline, and `formatUsedValues` must then report a change, although it otherwise keeps a row whose filter fails. The recovered panic should be logged.

**Test.** `sim.TestKnownBugUnrelatedTableAbortsWriterWhoseCatalogReadYields`.
