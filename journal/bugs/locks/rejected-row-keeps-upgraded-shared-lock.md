# A row that FOR SHARE rejects stayed locked after FOR KEY SHARE

Found by a developer (a model) while fixing [the locks of rejected rows](cursor-keeps-locks-on-rejected-rows.md). A transaction holds a row `FOR KEY SHARE`, and its later `FOR SHARE` query rejects that row.
Another session's `FOR NO KEY UPDATE NOWAIT` then gets 55P03; in PostgreSQL it succeeds.

**Cause.** A condition that the owner cannot test is evaluated under the lock. The withdrawal knew only a lock with a single request, and an upgrade to the exclusive mode.

**Fix.** If the rejected read is the only one that has locked more than the keys, that part becomes implicit, and its columns are validated.

**Cost.** A flag in each lock.

**Test.** `sim.TestRejectedRowKeepsOnlyItsEarlierSharedLock`.
