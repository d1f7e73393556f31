# Nested rows with a NULL field were not equal

Found by an independent tester (a model). `ROW(1, ROW(1, NULL)) = ROW(1, ROW(1, NULL))` gave NULL.

**Cause.** Inner constructors were also compared field by field.

**Fix.** They compare as composite values.

**Cost.** None.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
