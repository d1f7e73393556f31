# An expression with a subquery left ROW_COUNT unchanged

Found by an independent tester (a model).

**Symptom.** After `x := (SELECT ...)`, it was the count of an earlier `INSERT`.

**Cause.** PostgreSQL runs an expression with a subquery or `FROM` as a query, which sets the count.

**Fix.** Such an expression yields a row, or none, and sets it.

**Cost.** As in PostgreSQL, `IF EXISTS (...)` between a statement and `GET DIAGNOSTICS` replaces the count of that statement.

**Test.** `routine_cursors.sql` in `internal/sql/testdata`.
