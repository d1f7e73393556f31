# Migrations of two databases deadlocked when each created a role

Partly open. Found by an independent tester (a model), as a regression of [the lock for each database](../sequences/setval-waits-for-other-database.md).

**Symptom.** Two transactions each created a table, and then ran `CREATE ROLE` or `GRANT ON DATABASE`. One got 40001.

**Cause.** Both held the cluster's lock in shared mode, and requested it exclusively.

**Fix.** `CREATE ROLE`, a plain `GRANT` of a role, and `GRANT`, `REVOKE` and `COMMENT` on a database take no privilege from the migration of another database. They keep the shared mode, and exclude each other with a further lock.
An update of a role locks that role against `ALTER DEFAULT PRIVILEGES`, and `REVOKE` locks the catalog of the database that it names.

With only that, 35 of about 300 migrations of four databases under random load got 40001, because they had read `pg_class`. A read of a system table was checked again without the transaction's own changes.
It is now checked with the changes that it had seen. Doing that under the commit's lock [was undone](commit-recheck-blocks-all-databases.md). A transaction [without the shared mode](noop-ddl-before-create-role-deadlocks.md) still takes the exclusive one.

**Cost.** Those changes can now commit during the migration of another database. That gets 40001, like any writer, if it has read what they change, or settings or sizes, or if it has read any system table and its commit overlaps theirs.

**Open.** `ALTER ROLE`, `DROP ROLE`, the `REVOKE` of a role and changes of ownership still need the exclusive mode (`sim.TestKnownBugRoleChangeWaitsForSchemaChangeOfOtherDatabase`). Without it they would have to abort the migrations of that role.
The lock of a role deadlocks too, if one transaction has altered its default privileges and another grants it a role (`sim.TestKnownBugRoleGrantDeadlocksWithDefaultPrivilegesOfOtherDatabase`).

**Test.** `sim.TestMigrationsOfTwoDatabasesCreateRolesWithoutDeadlock` and `sim.TestRoleOfOtherMigrationConflictsOnlyWithReadsThatItChanges`.
