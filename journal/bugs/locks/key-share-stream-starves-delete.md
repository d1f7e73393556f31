# Overlapping FOR KEY SHARE locks starve a deletion

Found in a search for the cause of [a similar bug](do-nothing-stream-starves-delete.md) elsewhere. While eight sessions repeat short transactions with
`FOR KEY SHARE` on one row, a `DELETE` of that row waits until the load ends. So it does at f724672, and in PostgreSQL 18.

**Cause.** A shared lock on a row's existence is granted while a deletion waits for earlier holders.

**Not attempted.** Queueing such locks behind a waiting deletion. Foreign key checks take them too, and would get waits and deadlocks that PostgreSQL does not have.

**Fix.** [Bounded overtaking](../../decisions/queue-rule.md).

**Test.** `sim.TestKeyShareBypassesDeletionOnlyWhileItsFirstHoldersRemain`.
