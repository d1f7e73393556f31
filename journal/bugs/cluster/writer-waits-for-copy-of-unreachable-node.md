# A writer waited without bound for the read copy of an unreachable node

Found by an independent tester (a model), among the waits beyond 2 s. Without a controller, the write waited for the whole outage.

**Cause.** Only a wait for a prepared transaction ended at an [outage](../../decisions/lasting-outage.md).

**Fix.** A wait for a read lease does too, with `40001`.

**Open.** A request that was sent to the failed node, or needs its vote, still waits for the seal. Until then that node can make it
durable, so `40001` could be false, and `40003` after 2 s would give up the promise of the true outcome.

**Cost.** A writer can get `40001` where a slow seal would have let it finish.

**Test.** `sim.TestWriterWaitsBoundedTimeForCopyOfUnreachableNode`.
`sim.TestKnownBugWriteSentToFailedNodeWaitsForSeal` passes while the open part shows.
