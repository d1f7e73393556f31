# CREATE EXTENSION needed no privilege on the database

Found by an independent tester (a model).

**Symptom.** A role installed `pgcrypto` and replaced `crypt`.

**Cause.** Only the schema was checked, and the functions belonged to the installing role.

**Fix.** It needs `CREATE` on the database and a permanent schema. The functions belong to the superuser.

**Cost.** None.

**Test.** `ddl/testdata/owner_context.sql`, recorded from PostgreSQL.
