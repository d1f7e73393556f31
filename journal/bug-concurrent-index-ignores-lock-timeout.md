# CREATE INDEX CONCURRENTLY ignores lock_timeout

Found by a developer (a model). The build waits for an open writer until that ends or `statement_timeout` passes, where PostgreSQL gives 55P03.

**Cause.** Each step runs in a transaction of its own, which does not get the session's timeout.

**Open.** Passing the timeout on is not enough. A failed build drops its index, and that would abort the writer that it waited for.

**Test.** `sim.TestKnownBugConcurrentIndexIgnoresLockTimeout`.
