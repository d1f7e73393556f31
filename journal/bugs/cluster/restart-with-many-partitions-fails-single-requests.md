# A restart with 8,192 partitions failed transactions of one request

Found by an independent tester (a model). A request of 0.4 s that read 256 rows got `40001` after 3.7 s, in two of three restarts.

**Cause.** A drain of 2,048 partitions takes 5 to 7 s in batches. Each batch aborted the current attempt, and the server gave up after eight windows.

**Fix.** After 1 s the request is [protected from moves](long-transaction-aborted-by-moves-that-it-causes.md), so the next batch waits for it. For the part of a drain that no longer waits,
completed handoffs restart the window for up to 25 s. An expired wait for an owner still ends the request.

**Cost.** Such requests can delay a drain, during its first 12 s.

**Test.** `sim.TestTransactionThatMovesAbortCommitsAtRetry`, `session.TestRequestIsRetriedThroughoutDrain`.
