# A subquery on merge_action() was evaluated once

Found by an independent tester (a model). Every row of `RETURNING` had the first row's result.

**Cause.** `merge_action()` was not recorded as an input of the subquery.

**Fix.** It is recorded like a column.

**Cost.** None.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
