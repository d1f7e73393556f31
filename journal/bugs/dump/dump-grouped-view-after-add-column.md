# A view grouped by a primary key did not restore after ADD COLUMN

Found by an independent tester (a model).

**Symptom.** PostgreSQL refused the dumped view with 42803.

**Cause.** A change of columns replaces the table in the view by a subquery, through which PostgreSQL sees no primary key.

**Fix.** The first fix added the used columns of that subquery to `GROUP BY`. [Its replacement](dump-grouped-view-with-json-after-add-column.md) prints the table itself.

**Test.** `TestPrintedGroupedViewsOnPostgres`.
