# A dependency on a dropped index broke renames

Found by an independent tester (a model).

**Symptom.** Unrelated renames gave XX000.

**Cause.** Dropping a table skipped the dependents of its indexes, and a rename dereferenced every dependency.

**Fix.** They are dropped too. A rename tolerates the dangling dependencies of older catalogs.

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
