# A MERGE that only inserts conflicted on all columns

Seen once by an independent tester (a model), and reproduced. A `MERGE` with only `WHEN NOT MATCHED` got 40001 from a counter update of a matched row.

**Cause.** The join read every column of the target, which only an `UPDATE` or `DELETE` action needs.

**Fix.** Without such an action it reads the columns that the statement names.

**Open.** With one, a matched row for which no action is chosen still counts with all columns, as does `*` in a branch of a set operation or in a materialized `WITH` query.
The guide promises that only used columns count. The error is a safe 40001, and no fix was attempted. `sim.TestKnownBugUnusedColumnsConflict` shows all three.

**Cost.** None.

**Test.** `sim.TestMergeThatOnlyInsertsConflictsOnlyOnColumnsThatItUses`.
