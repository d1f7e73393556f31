# A deadlock through a session-level lock was missed in COPY and FETCH

Found by an independent tester (a model).

**Symptom.** Both sessions waited until a timeout.

**Cause.** The edge from the lock to its session's transaction was declared when a statement started, and withdrawn by each reply,
partial ones included.

**Fix.** It is declared from the start of each request until its last reply.

**Cost.** None.

**Test.** `TestDeadlockThroughSessionLockIsDetectedInEveryWait` in `internal/proxy`.
