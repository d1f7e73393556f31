# A failed INSERT ... RETURNING was committed

Found by an independent tester (a model).

**Symptom.** A write with a row limit and a large result was reported as suspended. Its foreign-key error reached a later
statement, under a later savepoint. After `ROLLBACK TO`, `COMMIT` stored all rows.

**Cause.** The write was still running when the savepoint was created, and the proxy assumed that nothing had run since a
savepoint that the node lacked.

**Fix.** A write completes before PortalSuspended is sent, unless it returns over 64 MiB. Any statement with side effects
completes before `SAVEPOINT` and `RELEASE`. After an error, the node refuses every request until it has rolled back to a
savepoint.

**Rejected.** Buffering every result with side effects would refuse those above 128 MiB, such as a large query that calls
`random()`.

**Cost.** The proxy buffers up to 64 MiB of such a result. Replies name the side effects of the running statement.

**Test.** `TestLateFailureOfStreamingQueryCommitsNothing` in `internal/proxy`. `TestTranscripts` in `internal/proxy`, with
PostgreSQL's answers in `testdata/portals.txt`.
