# READ ONLY after a first query fixed no snapshot

Found by an independent tester (a model). Beside 500 checkouts per second, 173 of 277 reports got 40001 if `set_config` preceded `SET TRANSACTION READ ONLY`, and none if
it followed.

**Cause.** The snapshot was fixed only when the transaction began on its node.

**Fix.** The first statement that runs read-only fixes it, which validates the earlier reads. If one of those has changed, the transaction keeps its snapshot and stays an
ordinary reader.

**Rejected.** Reporting that failed validation. A transaction that reads a hot row first would then fail nearly always, where it used to commit.

**Cost.** One clock round, as for `BEGIN READ ONLY`.

**Test.** `sim.TestLateReadOnlyFixesSnapshot`, `sim.TestLateReadOnlyKeepsSnapshotOfChangedRead`.

**Open.** If an earlier read has already changed, the snapshot cannot be fixed at the present, and a later read of a changed row gets 40001 (`sim.TestKnownBugLateReadOnlyAfterChangedReadGetsConflict`).
