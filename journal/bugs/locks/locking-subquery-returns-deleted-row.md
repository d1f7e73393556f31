# A locking subquery in RETURNING returns the deleted row

Found by an independent tester (a model), in a comparison with PostgreSQL 18. In `DELETE ... RETURNING (SELECT id FROM t locked WHERE locked.id = t.id FOR UPDATE)`, the subquery returns the row. PostgreSQL gives NULL,
because a locking clause omits a row that its own statement has changed.

**Cause.** Inferred from the related entries: a locking read hides the statement's writes. Changed rows are omitted only [after a change in `WITH`](lock-returns-row-changed-by-with-query.md) or
[by a routine in the select list](lock-returns-row-changed-by-its-output.md), not for the enclosing statement.

**Open.** No fix was attempted for `RETURNING`. Omitting the rows of an enclosing `UPDATE` was tried for its `FROM` clause, and made results depend on the batches.

**Test.** `sim.TestKnownBugLockingSubqueryReturnsDeletedRow`.
