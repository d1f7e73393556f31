# A STABLE function saw the rows of its own COPY

Found by an independent tester (a model). A default of `max(batch_number) + 1` changed every 4,096 rows. A `STABLE` `AFTER`
trigger likewise saw the deletions of its statement once a cascade had run.

**Cause.** `COPY FROM` created no savepoint from which its writes are hidden. A referential action replaced that savepoint
with its own and never restored it.

**Fix.** `COPY FROM` creates one, and an action restores it.

**Test.** `TestStableRoutineSeesNoRowOfItsCopy` and `testdata/change_order.sql` in `internal/sql`.
