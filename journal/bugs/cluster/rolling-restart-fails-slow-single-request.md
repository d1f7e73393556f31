# A rolling restart failed a request that was older than 400 ms

Found by an independent tester (a model).

**Symptom.** A query string that had waited for a row lock got `40001` when a node that it had read from left.

**Cause.** Retries for a move were allowed for 400 ms from the request's arrival, or from its first handoff, so lock waits and
work counted as waiting for a partition.

**Fix.** The window starts again, up to eight times, after any such error except an expired wait for an owner. A request younger
than 2 s keeps that deadline for its waits.

**Cost.** None.

**Test.** `TestSlowRequestIsRetriedUnlessItWaitedForAnOwner` in `internal/compute/session`.
