# A waiting DELETE deadlocks with the update of a FOR KEY SHARE holder

`TestKeyShareHolderPrecedesDeletionThatWaitsForIt` failed in 28 of 48 runs, because its update raced with a commit. We took that for a fault of the test alone.
An independent tester (a model) saw that the other order is a defect too.

**Cause,** by reading. A `DELETE` takes the row's exclusive lock, and only then waits for the holders of `FOR KEY SHARE`. A holder that then updates the row closes a cycle, and gets a needless 40001.

**Fix.** The `DELETE` [waits for those holders before it takes the lock](../../decisions/queue-rule.md). So does a cascaded deletion, since foreign-key checks take that lock too.

**Test.** `TestInserterUpdatesItsParentWhileCascadeWaitsForIt`, `TestKeyShareHolderUpdatesRowWhileDeletionWaits`.
