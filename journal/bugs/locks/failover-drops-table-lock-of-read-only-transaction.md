# A READ ONLY transaction lost its table lock at a node failure, and committed

Found by an independent tester (a model). After its node was killed, a holder of `ACCESS SHARE` continued on another one, while a second session had `ACCESS EXCLUSIVE`.

**Cause.** The three weak modes exist only at the coordinator, and the test for a transaction that can continue elsewhere did not look at them.

**Fix.** A transaction with such a lock gets 40001, like one with any other lock.

**Rejected.** Taking the lock again on the next node. Another session may have held the table in between, and nothing records that.

**Cost.** `pg_dump` locks its tables, so it now fails if its node does.

**Test.** `sim.TestReadOnlyTransactionContinuesOnlyWithoutLocksAndSchemaChanges`.
