# A plain scan of a retry waited for as long as another transaction was idle

Found by an independent tester (a model). An idle transaction held `FOR KEY SHARE` on a row, and a `DELETE` waited for it. A plain scan of a transaction
with two conflicts then waited for the whole idle time, 10 s, instead of at most 1 s. [An earlier fix](range-readers-overtake-older-writer.md) had
extended that wait from the scan's first partition on a node to all.

**Cause.** The scan's range lock queues behind the writer. `mustReadWithoutLock` checked only that writer, which is running and so never idle.

**Fix.** It also checks the readers for which the queued writer waits. If one is idle, the scan takes no lock and is validated.

**Test.** `sim.TestScanOfRetryStopsWaitingForWriterBehindIdleReader`.
