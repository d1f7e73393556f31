# CREATE INDEX CONCURRENTLY held the catalog lock for as long as a load lasted

Found by an independent tester (a model), as a regression of [the wait for loads](../schema-changes/additive-schema-change-aborts-copy.md). If a second load
began while the build waited for the first, all schema changes and temporary tables stalled until it ended. If it created one itself, it got 40001.

**Cause.** The build awaited only the earlier holders before it locked the catalog. Its commit awaited the later ones, with the lock.

**Fix.** When its gate times out, the commit fails, and the step runs again: it waits without the lock, and then uses the next longer gate.
Deadlock probes no longer follow the wait behind a gate, which has a timeout, so a load that asks for the catalog lock in that time is not aborted.

**Rejected.** Closing the gate before the lock: a node has one gate, which the lock protects. Repeating without a bound: overlapping loads would starve the build.

**Cost.** The build still blocks other schema changes during each of its at most four attempts, for 0.25 s at first and about 4 s in the last.

**Open.** `ADD COLUMN` has always awaited later holders with the lock. It runs in the client's transaction, which may have made other
changes and cannot release it (`sim.TestKnownBugAddColumnHoldsCatalogLockDuringLaterLoad`). No fix was tried for a statement that runs alone.

**Test.** `sim.TestConcurrentIndexAwaitsLaterLoadWithoutCatalogLock`, `sim.TestLoadCreatesTemporaryTableWhileGateIsClosed`,
`sim.TestConcurrentIndexEndsUnderOverlappingLoads`.
