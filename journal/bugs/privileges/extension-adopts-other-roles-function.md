# CREATE EXTENSION adopted another role's function

Found by an independent tester (a model).

**Symptom.** The role kept `crypt`, replaced its body and became a superuser.

**Cause.** A function with the extension's body was adopted with its owner, for the sake of format 1.

**Fix.** Only `uuid-ossp` adopts one, only from the installing role, and gives it to the superuser. Any other gives 42723.

**Cost.** None.

**Test.** `ddl/testdata/options.sql`, recorded from PostgreSQL.
