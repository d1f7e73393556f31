# CREATE ROLE deadlocked after a statement that had changed nothing

Found by an independent tester (a model), as a regression of [the fix for roles in migrations](role-changes-after-schema-changes-deadlock.md).

**Symptom.** Transactions of two databases each ran `CREATE TABLE IF NOT EXISTS` for an existing table, and then `CREATE ROLE`. One got 40001.

**Cause.** A transaction without a change of the catalog took the cluster's lock exclusively, although it could already hold the shared mode.

**Fix.** The choice depends on whether it holds that mode.

**Cost.** None.

**Test.** `sim.TestMigrationsCreateRolesAfterStatementThatChangedNothing`.
