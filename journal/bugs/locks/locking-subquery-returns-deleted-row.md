# A locking subquery in RETURNING returned the deleted row

Found by an independent tester (a model), in a comparison with PostgreSQL 18. In `DELETE ... RETURNING (SELECT id FROM t locked WHERE locked.id = t.id FOR UPDATE)`, the subquery returns the row. PostgreSQL gives NULL,
because a locking clause omits a row that its own statement has changed.

**Cause.** A locking read hides the statement's writes. Changed rows were omitted only [after a change in `WITH`](lock-returns-row-changed-by-with-query.md) or
[by a routine in the select list](lock-returns-row-changed-by-its-output.md): a target counted as changed only once its whole statement was bound.

**Fix.** It counts from the `RETURNING` list on, and in an `UPDATE` from the assignments on. Both are evaluated row by row between the changes, so the batches do not matter.
They do for the `FROM` clause, where an earlier attempt failed and PostgreSQL's result depends on the join method.

**Cost.** Such a statement keeps the keys that it has changed, and uses no escrow update.

**Test.** `internal/sql/testdata/change_order.sql`, with outcomes recorded from PostgreSQL for all four kinds of change.
