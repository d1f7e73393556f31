# The deadline of a first request aborted a later statement

Found by an independent tester (a model). Under continuous moves, 38 of 578 `READ ONLY` transactions that were almost 2 s old got `40001` after a short wait.

**Cause.** A request that had waited at the proxy gave its transaction a deadline for finding owners. Later requests inherited it, and the time that a statement ran counted against it.

**Fix.** Each request sets its own bound, and only waits for an owner or a connection use it up. A `COMMIT` likewise no longer inherits the previous statement's `lock_timeout`.

**Test.** `sim.TestOwnerDeadlineCountsOnlyWaitingTime`.
