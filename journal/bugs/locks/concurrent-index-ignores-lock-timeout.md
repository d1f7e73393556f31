# CREATE INDEX CONCURRENTLY ignored lock_timeout

Found by a developer and by an independent tester (both models). The build waited for an open writer until that ended or `statement_timeout`
passed, where PostgreSQL gives 55P03.

**Cause.** Each step runs in a transaction of its own, which did not get the session's timeout.

**Fix.** The steps get it, and it also bounds the retries through which a backfill waits for a unique key. Marking the index valid ignores it: that
waits only for the catalog lock, which any transaction that has created a temporary table holds.

**Failed attempt.** Passing the timeout on is not enough. A failed build drops its index, and that would abort the writer that it waited for.

**Cost.** After a timeout the index, if it was published, stays invalid until `DROP INDEX`, as after a cancellation and as in PostgreSQL.

**Test.** `sim.TestConcurrentIndexObeysLockTimeout`, `sim.TestLockTimeoutBoundsBackfillButNotFinalStep`.
