# One new row of a large upsert blocked FOR KEY SHARE on all its rows

Found by an independent tester (a model). `NOWAIT` gave 55P03, and `SKIP LOCKED` no row, for seats whose price alone was changed.

**Cause.** Spilled writes were tested by the union of their columns over the whole index.

**Fix.** The test reads the columns of the writes of that key.

One spilled `FOR UPDATE` or `DELETE` had the same effect, which mattered more once foreign-key checks locked. A deletion now conflicts by its write alone. The files did not record the mode of a lock, so at first
up to 1,024 locks of `FOR UPDATE` stayed in the lock table, and a further one still covered all spilled keys of its index. That also missed a lock on a row whose write was spilled already
(one-lock-after-spill-blocks-all-child-inserts), which now enters the lock table too.

The files now have a record for each key that is locked `FOR UPDATE`, beside those of locks without a write, and the exception for 1,024 is gone. No commit ingests those records, so no stored format changes.

**Cost.** One more entry in the temporary files for each such key, and one more lookup for a check within their bounds.

**Test.** `sim.TestKeyShareLockIgnoresSpilledChangesOfOtherRows`, `sim.TestSpilledForUpdateAndDeletionCoverOnlyTheirRows`, `sim.TestManySpilledForUpdateLocksCoverOnlyTheirRows`.
