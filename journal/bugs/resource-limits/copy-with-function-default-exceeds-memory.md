# COPY with a routine exceeded the memory of its transaction

Found by an independent tester (a model). A default that calls a volatile function ended a `COPY` of 100 MB with 54000
on nodes of 256 MiB. Triggers and exception handlers did the same.

**Cause.** Only the writes since the latest savepoint can move to files, and each call created one.

**Fix.** A routine releases its savepoints when it returns (`kv.Txn.ReleaseSavepoints`). The transaction's position goes
back to the caller's, and the next savepoint still gets a new number, so every savepoint in use divides the operations
as before. The writes of the routine move to files with those of its caller, at the higher of their positions. A default
or check shares the savepoint of its statement.

**Rejected.** Omitting the savepoint of a routine that names no table: that leaves out triggers and exception handlers.

**Cost.** None. A row that is written twice stays in memory, as in any statement.

**Test.** `TestCopyWithRoutinesExceedsTransactionMemory`, `TestStatementOverwritesWhatItsRoutineMovedToFiles`.
