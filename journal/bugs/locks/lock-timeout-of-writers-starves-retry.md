# Writers with a short lock_timeout starved a retry

Known since [only requested locks change results](../../decisions/requested-locks.md). Every retry of a transaction got 40001 while writers with a shorter `lock_timeout` kept changing what it read.

**Cause.** An expired `lock_timeout` removed the implicit locks that delayed the writer, however often their owner had lost.

**Fix.** From six conflicts on, a retry keeps them against younger writers. Such a writer gets no 55P03, because nobody has requested the lock. It waits up to 1.5 s more, and then gets 40001.

**Cost.** That wait. An idle retry still loses its locks after 1 s.

**Test.** `sim.TestRetryOutlastsWritersWithLockTimeout`.

**Open.** The wait beyond `lock_timeout`: `sim.TestKnownBugAutomaticLockOfRetryOutlastsLockTimeout`.
