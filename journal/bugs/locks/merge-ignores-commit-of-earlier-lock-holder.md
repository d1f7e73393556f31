# MERGE took no lock before it changed a row

Found by an independent tester (a model). It waited for a holder, and then reported a change based on the old version; only `COMMIT` failed. In
merge-of-equal-values-takes-no-row-lock, an update to equal values neither waited nor locked.

**Cause.** `MERGE` read the snapshot, and only its write locked the row. A write does not advance the snapshot, and is omitted if nothing changes.

**Fix.** The rows for which an `UPDATE` or `DELETE` is chosen are first locked, in batches. That advances the snapshot, so a changed row restarts the statement.

A batch also ends at 1 MiB. Bounded only by its row count, it gave a `MERGE` of wide rows 54000 (`sim.TestMergeOfWideRowsStaysWithinStatementMemory`).

A second tester found that a batch evaluated all its `WHEN` conditions before the first action, so `currval` in an action gave the last row's value (merge-evaluates-conditions-ahead).
A `MERGE` in which that order can be observed takes one row at a time (`sim.TestMergeActsOnEachRowBeforeLaterSideEffects`).

**Cost.** One more round trip per batch.

**Test.** `sim.TestMergeLocksMatchedRow`.
