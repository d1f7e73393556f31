# A whole row in a dumped view lacked later columns

Found by an independent tester (a model). After `ADD COLUMN`, a view with `jsonb_agg(o)` returned the column, but not once PostgreSQL had restored it.

**Cause.** The text had a subquery of the original columns in place of the table, and to PostgreSQL its row has only those.

**Fix.** It names the table with column aliases, as [for a grouped view](dump-grouped-view-with-json-after-add-column.md). It costs nothing.

**Test.** `TestPrintedGroupedViewsOnPostgres`.
