# CREATE INDEX CONCURRENTLY held the catalog lock for as long as a load lasted

Found by an independent tester (a model), as a regression of [the wait for loads](../schema-changes/additive-schema-change-aborts-copy.md). If a second load
began while the build waited for the first, all schema changes and temporary tables stalled until it ended. If it created one itself, it got 40001.

**Cause.** The build awaited only the earlier holders before it locked the catalog. Its commit awaited the later ones, with the lock.

**Fix.** When its gate times out, the commit fails, and the step runs again: it waits without the lock, and then uses the next longer gate.
Deadlock probes no longer follow the wait behind a gate, which has a timeout, so a load that asks for the catalog lock in that time is not aborted.

**Rejected.** Closing the gate before the lock: a node has one gate, which the lock protects. Repeating without a bound: overlapping loads would starve the build.

**Cost.** The build still blocks other schema changes during each of its at most four attempts, for 0.25 s at first and about 4 s in the last.

**Later fix.** `ADD COLUMN` cannot release the lock, because it runs in the client's transaction. It now repeats its wait before the lock, at most four times, while
a wait lasts 0.25 s or more (`sim.TestAddColumnAwaitsLaterLoadWithoutCatalogLock`). Under holders that always overlap, that adds three of their durations.
Doing the same for the build made `TestConcurrentIndexEndsUnderOverlappingLoads` time out, because each of its attempts then waited four times.

**Open.** A holder that begins between the statement and its commit is still awaited with the lock (`sim.TestKnownBugAddColumnHoldsCatalogLockDuringLaterLoad`).
PostgreSQL would make that holder wait instead, and with it every user of the table. Since [each database has its own lock](../sequences/setval-waits-for-other-database.md), the wait delays
only the changes of one database, and those of roles and databases.

**Test.** `sim.TestConcurrentIndexAwaitsLaterLoadWithoutCatalogLock`, `sim.TestLoadCreatesTemporaryTableWhileGateIsClosed`,
`sim.TestConcurrentIndexEndsUnderOverlappingLoads`.
