# A retry's scan waits for an idle transaction through a blocked reader

Found by an independent tester (a model); d124d5a has it too. A holder of `FOR KEY SHARE` waited for a lock of an idle transaction, a `DELETE` waited for that holder,
and the plain scan of a transaction with two conflicts waited for all 10 s of the idle time. Its result was right.

**Cause.** `mustReadWithoutLock` follows [one edge beyond the queued writer](retry-read-waits-for-idle-transaction.md). A transaction that waits for a lock counts as running, never as idle.

**Open.** A chain of waits can cross nodes, so idleness would have to travel along it, as deadlock probes do. Treating every long wait as idle would remove the
retry's protection against starvation on hot rows. Neither was tried.

**Test.** `sim.TestKnownBugScanOfRetryWaitsForIdleTransactionThroughBlockedReader`.
