# Two sessions ran statements under one advisory lock

Found by an independent tester (a model).

**Symptom.** After a failover, or a pause of its proxy, a session had lost a lock that another session then took. Its statements
still succeeded, and only a commit that wrote failed.

**Cause.** Locks were verified only by the commit, and session-level locks only if it wrote.

**Fix.** Every `Confirm` proves the transaction-level locks. Every request that executes a statement or commits first reads the
grants of the session-level locks, and gets `57P01` if one is missing. The transactions of a concurrent index build are fenced
like any other write.

**Rejected.** Locks that never expire: a paused holder cannot be told from a dead one. So a client that sends nothing can still
believe that it has a lock.

**Cost.** One more read with a proof of freshness in each request of a session that has session-level locks. While the partition
of such a lock is unavailable, its statements get `40001`.

**Test.** `TestSessionWithLostLockRunsNothing` in `internal/compute/session`, and `TestStatementFailsAfterTransactionLockIsLost`
in `internal/proxy`.
