# A row that FOR SHARE rejects stays locked after FOR KEY SHARE

Found by a developer (a model) while fixing [the locks of rejected rows](cursor-keeps-locks-on-rejected-rows.md). A transaction holds a row `FOR KEY SHARE`, and its later `FOR SHARE` query rejects that row.
Another session's `FOR NO KEY UPDATE NOWAIT` then gets 55P03; in PostgreSQL it succeeds.

**Cause.** Inferred from the behavior: a condition that the owner cannot test is evaluated under the lock, and the withdrawal does not narrow a shared lock that existed before.

**Open.** No fix was attempted. The lock is only too strong, and ends with the transaction.

**Test.** `sim.TestKnownBugRejectedRowKeepsUpgradedSharedLock`.
