# A MERGE that only inserts conflicted on all columns

Seen once by an independent tester (a model), and reproduced. A `MERGE` with only `WHEN NOT MATCHED` got 40001 from a counter update of a matched row.

**Cause.** The join read every column of the target, which only an `UPDATE` or `DELETE` action needs.

**Fix.** Without such an action it reads the columns that the statement names.

**Left as it is.** With one, a matched row for which no action is chosen still counts with all columns, as does `*` in a branch of a set operation or in a materialized `WITH` query. The guide now says so. The error is a safe 40001.

**Cost.** None.

**Test.** `sim.TestMergeThatOnlyInsertsConflictsOnlyOnColumnsThatItUses`.
