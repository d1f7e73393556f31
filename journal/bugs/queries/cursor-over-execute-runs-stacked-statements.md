# FOR ... IN EXECUTE and OPEN ... FOR EXECUTE ran every statement of their text

Found by an independent tester (a model).

**Symptom.** The text `DELETE FROM orders; SELECT 1` deleted the orders, where PostgreSQL gives 42P11. `RETURN QUERY EXECUTE` did too, and dropped the rows of earlier queries.

**Cause.** All users of dynamic SQL shared the rule of plain `EXECUTE`, which runs the earlier statements and discards their rows.

**Fix.** Each user says what happens to earlier statements. A cursor refuses them, and `RETURN QUERY` checks and returns the rows of each.

**Cost.** None.

**Test.** `routine_cursors.sql` in `internal/sql/testdata`.
