# A rejected row of a shared locking query lost the lock of a subquery

Found by an independent tester (a model); a regression of [an earlier fix](second-lock-request-keeps-lock-on-rejected-row.md), which no release had. A `FOR SHARE` query locked a batch of rows, a subquery of the first
locked the second `FOR UPDATE`, and the query then rejected the second. That row lost its exclusive lock.

**Cause.** The withdrawal of a rejected row's lock undid the latest request, not that of the rejecting query.

**Fix.** It names the mode of its request, and a shared one never undoes an exclusive one.

**Cost.** None.

**Test.** `sim.TestRejectedSharedRowKeepsLockOfSubquery`.
