# A MERGE that only inserts conflicted on all columns

Seen once by an independent tester (a model), and reproduced. A `MERGE` with only `WHEN NOT MATCHED` got 40001 from a counter update of a matched row.

**Cause.** The join read every column of the target, which only an `UPDATE` or `DELETE` action needs.

**Fix.** The join reads the columns that the statement names, and the lock of a row that is updated or deleted reads the others. A first version did that only without such an action.

`*` had the same effect in a branch of `UNION ALL`, and in a materialized `WITH` query. Both now read the plain columns that their readers use. A `WITH` query is planned again if a later reader, such as a subquery, needs more.
Other set operations compare whole rows, and so use every column.

**Cost.** That second plan.

**Test.** `sim.TestMergeThatOnlyInsertsConflictsOnlyOnColumnsThatItUses`, `sim.TestUnusedColumnsCauseNoConflict`, `sim.TestMergeKeepsConcurrentChangeOfUnusedColumn`.
