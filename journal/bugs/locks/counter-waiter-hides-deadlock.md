# A deadlock through a counter update was never detected

Found by an independent tester (a model). A counter update waited for the range lock of a retry, which waited for it on another node, while a younger
`UPDATE` was queued for the row. All waited without end, despite `lock_timeout`.

**Cause.** Outside the row's queue the update counted as behind the younger waiter. Inside it, it was first, passed, met the range lock and left the queue.
Each of these changes restarted the timeout, and invalidated the probes on their way.

**Fix.** A request is behind only the waiters that it would follow in the queue. The timeout now continues while the blockers of a key change,
unless [an awaited reader has ended](lock-timeout-sums-key-share-holders.md). A waiter that is always woken before its timer probes every 2 s.

**Rejected.** Staying in the queue while waiting for the reader adds a wait of the later waiters that probes do not follow.

**Test.** `sim.TestCounterUpdateBesideQueuedWriterIsProbed`.
