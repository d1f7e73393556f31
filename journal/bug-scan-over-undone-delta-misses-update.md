# A scan over an undone counter update missed a conflict

Found by an independent tester (a model). A transaction added 10 to `sold` in a savepoint, counted no row `WHERE sold > 10 AND is_open = true`, and rolled back to the savepoint.
Another then set `is_open` in that row. Both committed, without a serial order.

**Cause.** The scan tested its conditions on the row with the transaction's own delta. Validation tested them on the other's row, which lacks that delta.
A reservation blocks such a write, but the rollback had released it.

**Fix.** A row with an own delta counts as a match of the scan, so any change of a column that it read conflicts.

**Cost.** `40001` also if that change would not have made the row match.

**Test.** `sim.TestScanOverUndoneDeltaIsValidated`.
