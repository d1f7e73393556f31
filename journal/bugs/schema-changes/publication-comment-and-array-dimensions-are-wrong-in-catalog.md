# A publication had no description, and attndims was always 1

Found by an independent tester (a model). Drizzle altered an `integer[][]` column at each push.

**Cause.** A publication's address had the class `pg_class`, and the declared dimensions were not stored.

**Fix.** Both are reported.

**Cost.** An existing column reports 1 until its type is set again.

**Test.** `ddl/testdata/restorable_definitions.sql`, recorded from PostgreSQL.
