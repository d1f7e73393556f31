# A scan over an undone counter update missed a conflict

Found by an independent tester (a model). A transaction added 10 to `sold` in a savepoint, counted no row `WHERE sold > 10 AND is_open = true`, and rolled back to the savepoint.
Another then set `is_open` in that row. Both committed, without a serial order.

**Cause.** The scan tested its conditions on the row with the transaction's own delta. Validation tested them on the other's row, which lacks that delta.
A reservation blocks such a write, but the rollback had released it.

**Fix.** A row with an own delta in a column of the scan's conditions counts as a match, so any change of a column that it read conflicts.
Counting every own delta made increments of a hot counter conflict, which a second tester found.

**Cost.** `40001` also if that change would not have made the row match. Such rows count toward the 64 matches of a batch.

**Test.** `sim.TestScanOverUndoneDeltaIsValidated`, `sim.TestScanWithoutConditionOnOwnDeltaHasNoConflict`.
