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

**Second fix.** Other schema changes in two databases still waited for each other, because each rewrote `catalog.Allocations`, one object with the next IDs and with the records from which a stream decodes a
transaction. A range of IDs per database had been dropped on paper, since streams and restores compare OIDs with `NextOID`. They only need the IDs of one database to ascend, and a bound for all.

- Each database has its own `Allocations`, and takes IDs from blocks of 256 OIDs and 64 index IDs, which a separate transaction reserves. A database without that object starts at the IDs that the shared
  one had at the upgrade. That value is frozen: a stream would otherwise take the new tables of an open transaction for old ones when another database commits.
- A schema change holds the cluster's lock in shared mode. A change of a role or a database holds it exclusively, so it still sees every dependent object, and no privilege changes under a migration.
  `ALTER DEFAULT PRIVILEGES` locks only the role that stores them, since migrations contain it.
- A restore refuses a cluster that has had a table, because it would discard rows under the IDs of dropped indexes. So `Bound` outlasts a dropped database.
- A node had one gate for the holders of a table, so a second `ADD COLUMN` opened that of the first. It now has a list.
- The merge of dropped indexes reads under the commit's lock, because another database can drop some after the snapshot.

| Rejected | Why |
|---|---|
| Blocks per node | OIDs of one database would not ascend, and a domain is linked after its base type by OID |
| A fixed share of the IDs for each database | It divides the 2^29 OIDs, and limits the number of databases |
| Role changes validate instead of locking | `CREATE DATABASE` of a parallel test run would give 40001 to migrations that have read a system table |
| Role changes take the lock of every database | Holding one while waiting for the next makes `setval` hang again |

**Cost.** One more commit for each block. OIDs have gaps between databases.

**Open.** Most changes of a role or a database wait for the open schema changes of all databases, and new ones queue behind them, as before. Two of them in such transactions [deadlock](../locks/role-changes-after-schema-changes-deadlock.md).

**Test.** `sim.TestSetvalDoesNotWaitForOtherDatabase`, `sim.TestSchemaChangeAfterSetvalSeesAllocationsOfOtherDatabase` and `sim.TestSetvalExcludesSchemaChangesOfItsDatabase`;
`sim.TestSchemaChangesOfTwoDatabasesRunConcurrently` and the other tests of its file.
