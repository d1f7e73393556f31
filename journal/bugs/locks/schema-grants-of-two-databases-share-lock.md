# Changes of schemas in two databases still waited for each other

Found by an independent tester (a model), after [each database had got its own lock](../sequences/setval-waits-for-other-database.md).

**Symptom.** `GRANT ON SCHEMA`, `ALTER SCHEMA`, `DROP SCHEMA` and `ALTER DEFAULT PRIVILEGES` waited for the same in an open transaction of another database, and could deadlock with it.

**Cause.** Each wrote the one object on which a lookup depends that has skipped a schema for lack of `USAGE`.

**Fix.** Each database has such an object. Only a change of a role or a database writes the shared one.

**Cost.** Such a lookup depends on two objects.

**Test.** `sim.TestChangesOfSchemasOfTwoDatabasesDoNotWait`.
