# A cursor locks ahead below a window function, and did below a second WITH query

Found by an independent tester (a model), after [the fix for a locking `WITH` query](cursor-over-locking-cte-returns-unlocked-rows.md). The first fetch locked all 60 rows. After a `ROLLBACK TO`, the later
fetches returned them without a lock.

**Cause.** A window function, and a materialized `WITH` query that was not volatile itself, read all their input first.

**Fix.** In a cursor, every `WITH` query of a volatile statement runs one row at a time.

**Open.** The window needs a streaming operator, which was not built. Its rows stay validated after the rollback, so a concurrent change gives a writer 40001.

**Test.** `sim.TestCursorLocksRowsOfWithQueryAtTheirFetch`; `sim.TestKnownBugCursorLocksAheadBelowWindow` is expected to show the rest.
