# setval waits for an open setval in another database

Found by an independent tester (a model). A Django `TestCase` with fixtures and two databases hangs: one thread opens a transaction in each, and `loaddata` calls
`setval` in both. The holder is idle, so no deadlock is detected.

**Cause.** `setval` is a [schema change](../../decisions/sequence-blocks.md), and the cluster had one catalog lock, which a transaction holds until it ends.

**Rejected** by reading the code:

- Only a lock per database. Schema changes assume that the catalog cannot change under the lock. They allocate object and index IDs from it, and
  share roles; one object, `cluster/schema-outcome`, holds the outcome of the latest.
- Taking the catalog lock at commit. `setval` would then lock the sequence before the catalog, and `ALTER SEQUENCE` in the opposite order, so they
  could deadlock. It would also overwrite a rename or drop that commits meanwhile, unless it fails with 40001.
- Committing `setval` separately, as PostgreSQL does. The caller may hold the catalog lock, or the sequence may be uncommitted, and a rollback would no
  longer undo it, as the manual says.

**Fix.** Each database has a lock too. A schema change takes it before the cluster's, and `setval` takes only it: it replaces one object and allocates nothing.
The commit protocol is unchanged. `JoinLockEntryID` already admits one committing change at a time, and a node waits for the outcome of one before it accepts the next,
so one stored outcome still suffices. `DROP DATABASE` and the removal of temporary schemas delete sequences without the lock of their database, so `setval` declares its use of the sequence.

**Cost.** One more lock request in each transaction that changes the schema. A change of a role no longer waits for an open `setval` of another database, and can give it 40001.

**Open.** Other schema changes in two databases still wait for each other (`sim.TestKnownBugSchemaChangeWaitsForOtherDatabase`). Each rewrites `catalog.Allocations`, one object
with the next OID, index ID and group, and with the records from which a stream decodes a transaction. A range of IDs per database was designed on paper and dropped: streams and restores compare OIDs
with `NextOID` to tell new objects from old, and released data has one range.

**Test.** `sim.TestSetvalDoesNotWaitForOtherDatabase`, `sim.TestSchemaChangeAfterSetvalSeesAllocationsOfOtherDatabase` and `sim.TestSetvalExcludesSchemaChangesOfItsDatabase`.
