# Migrations of two databases deadlocked when each created a role

Partly open. Found by an independent tester (a model), as a regression of [the lock for each database](../sequences/setval-waits-for-other-database.md).

**Symptom.** Two transactions each created a table, and then ran `CREATE ROLE` or `GRANT ON DATABASE`. One got 40001.

**Cause.** Both held the cluster's lock in shared mode, and requested it exclusively.

**Fix.** `CREATE ROLE`, a plain `GRANT` of a role, and `GRANT`, `REVOKE` and `COMMENT` on a database take no privilege from the migration of another database. They keep the shared mode, and exclude each other with a further lock.
An update of a role locks that role against `ALTER DEFAULT PRIVILEGES`, and `REVOKE` locks the catalog of the database that it names.

With only that, 35 of about 300 migrations of four databases under random load got 40001, because they had read `pg_class`. A read of a system table was checked again without the transaction's own changes, and before the wait for the
commit's lock. It is now checked under that lock, with the changes that it had seen. A transaction whose first change is one of these still takes the exclusive mode.

**Cost.** Those changes can now commit during the migration of another database. That gets 40001, like any writer, if it has read what they change, or settings or sizes.

**Open.** `ALTER ROLE`, `DROP ROLE`, the `REVOKE` of a role and changes of ownership still need the exclusive mode (`sim.TestKnownBugRoleChangeWaitsForSchemaChangeOfOtherDatabase`). Without it they would have to abort the migrations of that role.

**Test.** `sim.TestMigrationsOfTwoDatabasesCreateRolesWithoutDeadlock` and `sim.TestRoleOfOtherMigrationConflictsOnlyWithReadsThatItChanges`.
