# A whole row of a view in a dumped view lacked later columns

Found by an independent tester (a model). After `CREATE OR REPLACE VIEW` had added a column to `t`, a view with `*` and `jsonb_agg(t)` returned
that column, but not once PostgreSQL had restored it.

**Cause.** The [fix for tables](dump-whole-row-lacks-added-column.md) recorded the projections of tables only.

**Fix.** Every projection is recorded, and the column aliases come from the relation's row type. It costs nothing.

**Test.** `TestPrintedWholeRowsOfView` and `TestPrintedWholeRowsOfViewOnPostgres`.
