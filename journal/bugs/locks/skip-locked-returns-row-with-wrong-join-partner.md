# SKIP LOCKED returned a row with another row's join partner

Found by an independent tester (a model). 4 to 6% of the rows of a left join violated its condition while other sessions
updated the join column.

**Cause.** Candidates come from reads that are not validated. The locking read could return a newer version, of which
only the inner-join conditions were tested again.

**Fix.** The lock omits a row in which a column has changed that a join, a lateral reference, a volatile condition or
the order has read. Another transaction held that row during the statement, so `SKIP LOCKED` may skip it.
That was [wrong for a row that still matches](skip-locked-omits-unlocked-row-with-changed-sort-key.md), which is now a conflict.

**Cost.** The omitted row stays locked until the transaction ends, like one that fails its condition.

**Test.** `TestSkipLockedNeverReturnsRowThatChangedAfterItsJoin` commits the update between the two reads.
