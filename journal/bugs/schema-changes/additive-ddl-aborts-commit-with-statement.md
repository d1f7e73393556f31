# An additive schema change aborted a statement that was sent with COMMIT

Found by an independent tester (a model).

**Symptom.** `UPDATE ...; COMMIT` got `40001` after a finished `GRANT`, `COMMENT` or `ADD COLUMN`.

**Cause.** The statement ran with the transaction's old catalog, and only the commit noticed, when the statement could no longer
restart.

**Fix.** If the node's catalog has changed, the statements are confirmed before the commit starts, and restart if necessary.

**Rejected.** Restarting after the commit has started: the deferred checks have then been forgotten.

**Cost.** An empty local transaction for such a request, and a confirmation after a schema change.

**Test.** `TestAdditiveSchemaChangeDoesNotAbortStatementWithCommit` in `internal/proxy`.
