# OPEN deferred the error of a variable to FETCH

Found by an independent tester (a model).

**Symptom.** `OPEN c FOR SELECT ... WHERE id = id_text::int` with invalid text did not reach the handler of its block.

**Cause.** `OPEN` reads all rows, and keeps each data exception for the `FETCH` that would reach it. PostgreSQL evaluates the parts that depend only on variables while it plans.

**Fix.** After a data exception, `OPEN` evaluates those parts of the outputs, conditions and limits, and raises their error.

**Cost.** None.

**Test.** `routine_cursors.sql` in `internal/sql/testdata`.
