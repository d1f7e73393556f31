# A dumped view that groups by a primary key and uses json is not restored

Open. Found by an independent tester (a model). It is the remainder of [a fixed bug](bug-dump-grouped-view-after-add-column.md): after `ADD COLUMN`, PostgreSQL
refuses the dumped definition, and the restored view is one row of NULLs.

**Cause.** The printed subquery hides the primary key, so `extendGrouping` adds the dependent columns to `GROUP BY`. It cannot add `json` columns or whole rows, and misses aliased joins.

**Test.** `TestKnownBugPrintedGroupedViewWithJSONOrRowFailsOnPostgres`.
