# MERGE skipped updates and deleted wrong rows once its join exceeded a batch

Found by an independent tester (a model); a regression of [an earlier fix](merge-that-only-inserts-conflicts-on-all-columns.md), which no release had. `MERGE 696` in place of 700, with one session.

**Cause.** The lock of each changed row now decodes that row into the target's slots. A batch is flushed in the middle of the join, and restores only the saved slots of its last row. Those no longer included
the columns that only `ON` reads, so the join continued with the values of another row.

**Wrong guess.** That the slots to save are those that later steps read. They also include all that those steps overwrite.

**Fix.** All of the target's slots are saved, as before, although the join reads only some. A locking query has the same shape, but there only a row whose lock returned nothing is affected, and its candidates are tested again.

**Cost.** None.

**Test.** `internal/sql/testdata/change_order.sql`, recorded from PostgreSQL.
