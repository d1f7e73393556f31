# A cursor over a locking WITH query returned unlocked rows

Found by an independent tester (a model). After a `ROLLBACK TO`, another session could lock the rows that the cursor went on to return.

**Cause.** The first fetch materialized the whole query, and so took all locks under the savepoint.

**Fix.** In a cursor, each `WITH` query of a volatile statement runs one row at a time, as it does under `LIMIT`. At first only the volatile one did, and a second tester
found that another, which reads it, still ran ahead (cursor-locks-ahead-below-window-or-second-cte).

**Open.** A window function reads all its input before its first result, so the locks below it are still taken by the first fetch (`sim.TestKnownBugCursorLocksAheadBelowWindow`).
That needs a streaming window operator. After a `ROLLBACK TO` those rows stay validated, so a concurrent change gives 40001.

**Cost.** None.

**Test.** `sim.TestCursorLocksRowsOfWithQueryAtTheirFetch`.
