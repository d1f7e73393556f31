# A rollback dropped a spilled catalog lock, and a committed table was overwritten

Found by an independent tester (a model). One request changed the schema and locked 120,000 rows, and was undone by `ROLLBACK TO`, an
exception handler or a retry. The transaction's next `CREATE TABLE` ran beside another session's, and both got the same OID.

**Cause.** The catalog lock spilled with the row locks, and a rollback drops spilled locks. The coordinator still took the catalog for locked.

**Fix.** A lock without a write in a system index never spills. That covers sequences too. Every rollback also clears the coordinator's
cache of locked rows, the only other record of held locks.

**Cost.** Such locks count against the transaction's memory limit.

**Test.** `sim.TestRollbackOfSpilledLocksKeepsCatalogLocked`.
