# The missing row of a subquery, cast to a composite type, was NULL

Found by an independent tester (a model).

**Symptom.** PostgreSQL gives a row of NULLs.

**Cause.** It converts the whole row of a subquery by building a row from its columns. The cast here converted the value of the row, which an outer join makes NULL.

**Fix.** The cast takes the columns. Stored text of earlier releases [keeps its rule](../../decisions/binding-versions.md).

**Cost.** None.

**Test.** `variable_names.sql` in `internal/sql/testdata`.
