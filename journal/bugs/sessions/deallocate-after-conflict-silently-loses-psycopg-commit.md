# After a conflict in a nested block, psycopg's outer block succeeded and stored nothing

Found by an independent tester (a model).

**Symptom.** The application caught `40001` from a nested block, and the outer block returned normally without having committed.

**Cause.** psycopg sends `DEALLOCATE ALL` after a rollback, and only logs its error. That command reported the loss and failed the
transaction, so `COMMIT` had no error.

**Fix.** `ROLLBACK TO` succeeds whenever its savepoint exists, despite a lost transaction, a cancellation or a timeout. Commands
that need no node run in a lost transaction. The next query or `COMMIT` reports the loss.

**Cost.** None.

**Test.** `TestCleanupCommandsLeaveLossToCommit` in `internal/proxy`.
