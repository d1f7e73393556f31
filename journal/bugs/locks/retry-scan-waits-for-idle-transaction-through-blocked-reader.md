# A retry's scan waits for an idle transaction through a blocked reader

Found by an independent tester (a model); d124d5a has it too. A holder of `FOR KEY SHARE` waited for a lock of an idle transaction, a `DELETE` waited for that holder,
and the plain scan of a transaction with two conflicts waited for all 10 s of the idle time. Its result was right.

**Cause.** `mustReadWithoutLock` follows [one edge beyond the queued writer](retry-read-waits-for-idle-transaction.md). A transaction that waits for a lock counts as running, never as idle.

**Fix.** A transaction that waits for an idle or stalled one is *stalled*, and no implicit lock waits for it. Each sweep follows one edge, and the coordinator passes the state between the nodes of a transaction.
It expires after 400 ms unless it is renewed, so no message has to end it.

**Rejected.** Treating every long wait as idle would remove the retry's protection against starvation on hot rows.

**Cost.** Each sweep lists the blockers of the waiters that hold locks. A stalled transaction sends each of its nodes five messages per second.

**Test.** `sim.TestRetryStopsWaitingForChainThatEndsAtIdleTransaction`; `sim.TestRetryKeepsWaitingForChainThatEndsAtActiveTransaction` rejects a plain timeout.
