# A cursor over a locking WITH query returned unlocked rows

Found by an independent tester (a model). After a `ROLLBACK TO`, another session could lock the rows that the cursor went on to return.

**Cause.** The first fetch materialized the whole query, and so took all locks under the savepoint.

**Fix.** In a cursor, a volatile `WITH` query runs one row at a time, as it does under `LIMIT`.

**Cost.** None.

**Test.** `sim.TestCursorLocksRowsOfWithQueryAtTheirFetch`.
