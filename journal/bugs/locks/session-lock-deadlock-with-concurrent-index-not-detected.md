# A deadlock between a concurrent index build and a session-level lock was missed

Found by an independent tester (a model).

**Symptom.** The build waited for a writer that waited for the builder's lock, until a timeout.

**Cause.** The build waits in transactions of its own, which deadlock detection did not connect to the session, and on all nodes
at once, which probes did not follow.

**Fix.** They are children of the session's transaction, and probes follow every pending call. A build whose session has such
locks gives up after eight deadlocks in one step.

**Cost.** None.

**Test.** `TestDeadlockThroughSessionLockIsDetectedInEveryWait` in `internal/proxy`.
