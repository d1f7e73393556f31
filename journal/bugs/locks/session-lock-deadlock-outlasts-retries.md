# A deadlock through a session-level lock lasted for 100 retries

Found by an independent tester (a model). With 60 other waiters it lasted 35 s, and they got `40001` too.

**Cause.** The victim is the child transaction that waits for the lock. The node retried the statement, which kept the row locks and the
session-level locks of the same request, so the cycle formed again. The first waiter for the lock was part of each cycle, and often its youngest.

**Fix.** A request that keeps such locks fails at its third attempt. A victim first waits for the holder outside the lock's queue, where only
its own locks can close a cycle. At first a waiter in `pg_advisory_xact_lock` did not do that, and still got `40001`.

**Cost.** Such a victim loses its position in the queue.

**Test.** `TestDeadlockThroughSessionLockSparesOtherWaiters`, `TestDeadlockOfOthersSparesWaiterForTransactionLock` and `TestDeadlockOfSessionLocksOfOneRequestEndsPromptly` in `internal/proxy`.
