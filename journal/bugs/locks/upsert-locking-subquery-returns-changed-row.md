# A locking subquery in the assignments of an upsert or MERGE returned a changed row

Found by an independent tester (a model), after [the fix for `UPDATE`](locking-subquery-returns-deleted-row.md).

**Cause.** Only `UPDATE` counted its target as changed before it bound its assignments.

**Fix.** Binding the assignments does that, for all three statements.

**Cost.** As for `UPDATE`.

**Test.** `internal/sql/testdata/change_order.sql`, recorded from PostgreSQL.
