# An idle holder of a shared advisory lock hid a deadlock

Found by an independent tester (a model). Two sessions share an advisory lock. One is idle, and the other waits for a row of a third, which requests the
lock exclusively. The deadlock was never reported if the holders had different levels or the waiter had a `lock_timeout`, and otherwise late.

**Cause.** A request waits for the lock's key (transaction level) and for each grant (session level) in turn, and probes followed only the current wait.

**Failed attempt.** Rotating among the grants every 1.5 s covered neither the key nor `lock_timeout`, and took longer with each holder. It is removed.

**Fix.** The holders of shared grants also share a lock on one key, by which a probe lists them all. A waiter for the lock's key or for a grant has
edges to them, and a waiter for a grant also to the transaction-level holders. A waiter behind an exclusive owner of the key gets no further edge:
that owner has them, and can resolve the cycle by leaving the queue.

**Cost.** One more locking read when a shared session-level lock gets a holder. `spate_lock_waits` shows only the current wait.

**Test.** `TestIdleSharedLockHoldersHideNoDeadlock` (32 combinations) and `TestWaitersForSharedLocksOfBothLevelsReportNoFalseDeadlock` in `internal/proxy`.
