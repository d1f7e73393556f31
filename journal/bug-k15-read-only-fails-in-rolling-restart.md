# A rolling restart fails READ ONLY transactions

Found by an independent tester (a model). After SIGTERM of its coordinator, the next read got `40001`.

**Cause.** Only the coordinator holds the snapshot, its catalog version, the cursors and the retention of old versions.

**Fix.** None; the bug is open. The proxy would have to hold and renew all of that and resume it on another node, which keeps
only the latest catalog. Taking a new snapshot there would remove the error and break repeatable reads. The `40001` is safe
and documented.

**Test.** `sim.TestKnownBugReadOnlyTransactionEndsWithItsCoordinator` is expected to fail, and passes while the bug shows.
