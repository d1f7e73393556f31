# A slow reader blocked `pg_try_advisory_lock_shared`

Found by an independent tester (a model). A holder of a shared lock wrote a row and did not read its large result. The `try` function of another session waited until it
did.

**Cause.** The node prepared the commit, which locks the row of grants, and only then waited for the proxy to ask for the last reply. The catalog lock of `ON COMMIT
DELETE ROWS` and the timestamp of a notification were taken that early too.

**Fix.** The wait comes first.

**Cost.** Deferred checks no longer overlap with the delivery of the last chunk.

**Test.** `e2e.TestSlowReaderNeitherBlocksNorLeaksAdvisoryLocks`.
