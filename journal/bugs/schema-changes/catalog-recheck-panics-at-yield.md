# The repeated read of a system table panics when it yields

Found by an independent tester (a model). A writer reads `pg_class WHERE relname = ANY (...)`, an unrelated `CREATE TABLE` commits, and the writer's `COMMIT` gets `40001`. With 600 tables, `IN` suffices. 0.5.0 commits.

**Cause.** A commit repeats such a read in the latest catalog, with a `catalogReader` as its transaction. `Execution.Yield` calls `ValidateOverdueReads`, which that inherits from a nil `kv.Txn`.
The panic is recovered and discarded, and the result counts as changed, so the error is safe.

**Fix.** `catalogReader` has the method. That alone would have been wrong: the panic was also what ended a slow check under the join lock, whose 250 ms were tested only between checks.
They are now the deadline of the check's context. A read keeps a row whose filter fails, so a check whose context has ended counts as changed.

**Test.** `sim.TestCatalogReadThatYieldsConflictsOnlyWithChangeOfItsResult`.
