# A cursor locks ahead below a window function, and did below a second WITH query

Found by an independent tester (a model), after [the fix for a locking `WITH` query](cursor-over-locking-cte-returns-unlocked-rows.md). The first fetch locked all 60 rows. After a `ROLLBACK TO`, the later
fetches returned them without a lock.

**Cause.** A window function, and a materialized `WITH` query that was not volatile itself, read all their input first.

**Fix.** In a cursor, every `WITH` query of a volatile statement runs one row at a time.

A window without `PARTITION BY` and `ORDER BY` streams in a cursor if its function needs no later row: `row_number`, `rank`, `dense_rank`, `lag` without an offset, and a `ROWS` frame that ends at or before the current row.

**Open.** Any other window reads its whole input first, like a sort, so the symptom remains there. PostgreSQL does that only if its plan sorts or the frame needs every row: below `lead(id) OVER ()`, its first fetch locks two rows.
A window with a bounded look-ahead, or over input that is already ordered, was not attempted. `sim.TestKnownBugCursorLocksAheadBelowLeadFunction` shows it.

**Test.** `sim.TestCursorLocksRowsOfWithQueryAtTheirFetch`, `sim.TestCursorLocksRowsBelowWindowAtTheirFetch`.
