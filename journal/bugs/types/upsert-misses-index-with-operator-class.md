# ON CONFLICT missed an index with an operator class

Found by an independent tester (a model).

**Symptom.** `ON CONFLICT (email)` gave 42P10 for a unique index on `(email text_ops)` of a `citext` column.

**Cause.** The key is stored as a cast, which inference did not match with the column.

**Fix.** The key records that its operator class added the cast. Inference and `pg_get_indexdef` use the declared key, so the
statement also works after a restore.

**Cost.** One more field in the catalog.

**Test.** `ddl/testdata/conflict_targets.sql`, recorded from PostgreSQL.
