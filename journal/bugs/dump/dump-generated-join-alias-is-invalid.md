# A generated column alias of a join was ambiguous or too long

Found by an independent tester (a model). A [grouped view after `ADD COLUMN`](dump-grouped-view-with-json-after-add-column.md) is printed with new aliases
for the repeated column names of a join. A column named like one, `repeated_3_j`, gave 42702 in a restore. With a join alias of 60 characters, the
definition was printed without schemas.

**Cause.** The name was not compared with those of the query, and contained the alias of the join, so it could exceed 63 bytes.

**Fix.** `listDistinctNames` takes the first `repeated_N` that occurs neither in the query nor among the columns of a join.

**Tests.** `ddl.TestPrintedGroupedViews`, `ddl.TestPrintedGroupedViewsOnPostgres`.
