# A dumped view that groups by a primary key and uses json is not restored

Found by an independent tester (a model). It is the remainder of [a fixed bug](dump-grouped-view-after-add-column.md): after `ADD COLUMN`, PostgreSQL
refuses the dumped definition, and the restored view is one row of NULLs.

**Cause.** The printed subquery hid the primary key, so the first fix added the dependent columns to `GROUP BY`. That cannot cover `json` or whole rows, and missed aliased joins.

**Fix.** The text names the table itself, with an alias for each column, and lists the columns of each `*`. Later columns get unused aliases.
The column aliases of a join skip them.

Later columns would change the whole row of a join, so the text builds that row in a subquery of the join's own columns. Columns with
one name get distinct aliases in the join, and their own name again in that subquery.

**Test.** `TestPrintedGroupedViewsOnPostgres`.

**[Later fix](../../decisions/old-definitions.md).** `ADD COLUMN` is refused if a `*` or `(j).*` with two columns of one name would keep the subquery (`TestViewIsRefusedOrRestorable`).
