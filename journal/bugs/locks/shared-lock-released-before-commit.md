# An exclusive lock was granted before the shared holder had committed

Found by an independent tester (a model). A reader that waited for an exclusive advisory lock got it while the holder was
still uploading on another node, and then missed its rows.

**Cause.** The lock table ignored every shared lock of a prepared owner, because only a write needs ordering after validated
reads.

**Fix.** A lock remembers the columns that were requested explicitly. An exclusive request waits for those, or follows their
owner and replies after its outcome.

**Rejected.** Including the reads that a prepare locks would serialize chains of commits.

**Cost.** A transaction that follows such a holder aborts with it.

**Test.** `sim.TestSharedLockLastsUntilOutcome`.
