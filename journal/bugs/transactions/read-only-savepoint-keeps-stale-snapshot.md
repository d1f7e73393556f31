# After a READ ONLY savepoint, a lock did not advance the snapshot

Found by an independent tester (a model). The statement after an advisory lock missed the commit of its earlier holder.

**Cause.** Whether a transaction keeps its snapshot was derived from the settings of its first request.

**Fix.** It follows the settings, like [the lock timeout](../sessions/routine-ignores-own-lock-timeout-and-read-only.md).

**Cost.** None.

**Test.** `sim.TestLockAfterReadOnlySavepointAdvancesSnapshot`.
