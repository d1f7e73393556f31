# An unread subquery never ran its volatile function

Found by an independent tester (a model). `SELECT count(*) FROM (SELECT (SELECT log_event(1))) s` wrote no row.

**Cause.** An uncorrelated subquery runs once, so it counts as stable, and the planner drops unread stable outputs.

**Fix.** An expression also records that it contains a volatile subquery. Such outputs are kept, and evaluated under
`OFFSET`. Calling them volatile was rejected, because they could then not be keys of an index scan.

**Test.** `internal/sql/testdata/change_order.sql`, with outcomes recorded from PostgreSQL.
