# After a move, a driver's transaction block succeeded and stored nothing

Found by an independent tester (a model).

**Symptom.** A nested block of Django or psycopg ended in an exception that the application caught. The outer block then returned
normally without having committed.

**Cause.** `ROLLBACK TO` was the only command to report that the transaction was lost, and both libraries ignore its errors.
`COMMIT` of the failed transaction gave the tag `ROLLBACK`.

**Fix.** `ROLLBACK TO` succeeds whenever its savepoint exists, despite a lost transaction, a cancellation or a timeout. Commands
that need no node run in a lost transaction. The next query or `COMMIT` reports the loss.

**Cost.** None.

**Test.** `TestCleanupCommandsLeaveLossToCommit`, `TestRollbackToSavepointOutlastsTimeout` in `internal/proxy`.
