# A FOR loop over a cursor ran ahead of its body

Found by an independent tester (a model).

**Symptom.** A loop that returned at its first row sold 10 seats, and one over `FOR UPDATE` visited rows that it had deleted. Without side effects, `current_setting` missed the changes of the body, and a row that was never fetched raised its error.

**Cause.** It was an ordinary loop over a query, which reads batches of 10 and 50 rows, or all rows. PostgreSQL does not prefetch from a cursor.

**Fix.** A loop over a cursor runs its body inside the query, after each row, whatever the effects of the query. `OPEN` has its own compiled form of the query.

`OPEN`, loops over queries and pipelines have [their own entry](routine-cursors-read-ahead.md).

**Cost.** `TRUNCATE` or `ALTER TABLE` of a table that the cursor reads gives 55006, as in PostgreSQL.

**Test.** `routine_cursors.sql` in `internal/sql/testdata`.
