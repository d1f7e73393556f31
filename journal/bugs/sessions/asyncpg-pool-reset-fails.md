# The reset of an asyncpg pool failed

Found by an independent tester (a model).

**Symptom.** Each call through the pool committed and then raised `0A000`.

**Cause.** The reset includes `UNLISTEN *`.

**Fix.** The proxy accepts `UNLISTEN`. Without `LISTEN` there is no channel to leave.

**Cost.** None.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/resets.txt`.
