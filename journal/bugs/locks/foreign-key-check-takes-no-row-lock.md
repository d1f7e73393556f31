# A foreign-key check takes no row lock

Found by an independent tester (a model). An insert does not wait for `FOR UPDATE` on the row that it references, nor a `DELETE` of that row for the insert. One commit then gets 40001; no orphan is stored.

**Cause.** The check is a validated read of the row's existence. It is often served from a copy on the coordinator, or buffered until the prepare, so it does not reach the row's lock in time.

**Open.** Not built. To wait as PostgreSQL does, each check would have to take `FOR KEY SHARE` at the owner: a round trip for every insert, and a lock on the one row that all orders of a show reference.
Waiting only where the owner happens to be asked would make the behavior depend on the placement of rows.

**Test.** `sim.TestKnownBugInsertIgnoresLockOfReferencedRow` is expected to show both.
