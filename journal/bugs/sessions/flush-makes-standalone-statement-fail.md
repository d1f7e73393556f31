# CREATE INDEX CONCURRENTLY failed if Flush preceded Sync

Found by an independent tester (a model).

**Symptom.** It got `25001`.

**Cause.** Flush sent the statement as part of an open transaction.

**Fix.** The proxy commits a statement that cannot run in a block at its Execute.

**Cost.** The proxy parses statements that start with `CREATE`, `DROP` or `VACUUM`.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/error_order.txt`.
