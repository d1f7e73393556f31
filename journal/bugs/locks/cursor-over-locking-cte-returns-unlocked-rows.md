# A cursor over a locking WITH query returned unlocked rows

Found by an independent tester (a model). After a `ROLLBACK TO`, another session could lock the rows that the cursor went on to return.

**Cause.** The first fetch materialized the whole query, and so took all locks under the savepoint.

**Fix.** In a cursor, each `WITH` query of a volatile statement runs one row at a time, as it does under `LIMIT`. See also [the shapes that this first missed](cursor-locks-ahead-below-window-or-second-cte.md).

**Cost.** None.

**Test.** `sim.TestCursorLocksRowsOfWithQueryAtTheirFetch`.
