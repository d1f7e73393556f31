# A dumped view that groups by a primary key and uses json is not restored

Found by an independent tester (a model). It is the remainder of [a fixed bug](bug-dump-grouped-view-after-add-column.md): after `ADD COLUMN`, PostgreSQL
refuses the dumped definition, and the restored view is one row of NULLs.

**Cause.** The printed subquery hid the primary key, so the first fix added the dependent columns to `GROUP BY`. That cannot cover `json` or whole rows, and missed aliased joins.

**Fix.** The text names the table itself, with an alias for each column, and lists the columns of each `*`. Later columns get unused aliases.
The column aliases of a join skip them.

Later columns would change the whole row of a join, so the text builds that row in a subquery of the join's own columns. Columns with
one name get distinct aliases in the join, and their own name again in that subquery.

**Open.** A `*` in a subquery or in `ROW(j.*)` that yields two columns of one name is not expanded, so it would show those aliases and the later columns.
Expanding it by position has not been tried. There the table's subquery stays, and PostgreSQL reports 42803 (`TestKnownBugPrintedGroupedJoinWithRepeatedNameFailsOnPostgres`).
`(j).*` over such a join, found by an independent tester (a model), selects from the subquery that builds the row. PostgreSQL cannot expand that
record and reports 42809 (the same test). It needs the same expansion by position.

**Test.** `TestPrintedGroupedViewsOnPostgres`.
