# A cursor locks ahead below a window function, and did below a second WITH query

Found by an independent tester (a model), after [the fix for a locking `WITH` query](cursor-over-locking-cte-returns-unlocked-rows.md). The first fetch locked all 60 rows. After a `ROLLBACK TO`, the later
fetches returned them without a lock.

**Cause.** A window function, and a materialized `WITH` query that was not volatile itself, read all their input first.

**Fix.** In a cursor, every `WITH` query of a volatile statement runs one row at a time.

A window without `PARTITION BY` and `ORDER BY` streams in a cursor if its function needs no later row: `row_number`, `rank`, `dense_rank`, `lag` without an offset, and a `ROWS` frame that ends at or before the current row.
Any other window reads its whole input first, like a sort. PostgreSQL does too, unless its plan needs no sort or only a few later rows.

**Test.** `sim.TestCursorLocksRowsOfWithQueryAtTheirFetch`, `sim.TestCursorLocksRowsBelowWindowAtTheirFetch`.
