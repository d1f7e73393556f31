# A view grouped by a primary key did not restore after ADD COLUMN

Found by an independent tester (a model).

**Symptom.** PostgreSQL refused the dumped view with 42803.

**Cause.** A change of columns replaces the table in the view by a subquery, through which PostgreSQL sees no primary key.

**Fix.** A dump adds the used columns of that subquery to `GROUP BY`, which cannot change the groups. A view that uses the whole
row, or a column without equality such as `json`, still gives 42803: create it again from its source.

**Rejected.** Printing the table itself with a list of column aliases. Every star would need expansion, and a missed one would
change results without an error.

**Cost.** None.

**Test.** `TestPrintedGroupedViewsOnPostgres`, and `TestKnownBugPrintedGroupedViewWithJSONOrRowFailsOnPostgres` for the open part.
