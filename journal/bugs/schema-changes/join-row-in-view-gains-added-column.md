# The whole row of a join gained a column

Found by an independent tester (a model). `SELECT j::text FROM (a JOIN b USING (id)) j` in a view changed after `ADD COLUMN`.

**Cause.** The search for affected queries took the alias for a column name, so the view got no projection.

**Fix.** It treats the alias of a join as a star. As in PostgreSQL, such a row does not keep a column from being dropped.

**Cost.** A view whose table an earlier version has extended keeps those columns.

**Test.** `internal/sql/testdata/added_column_stars.sql`.

**[Later fix](../../decisions/old-definitions.md).** The upgrade refuses an old view whose table may have gained a column.
