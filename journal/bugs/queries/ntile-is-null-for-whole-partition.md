# ntile was NULL for a partition whose first argument was NULL

Found by an independent tester (a model).

**Symptom.** The counts NULL, 2, 2, 2 gave four NULLs, where PostgreSQL gives NULL, 1, 1, 2.

**Cause.** The argument was read only at the first row.

**Fix.** It is read until it is not NULL, and the tiles start at that row.

**Cost.** None.

**Test.** `volatile_sharing.sql` in `internal/sql/testdata`.
