# One new row of a large upsert blocked FOR KEY SHARE on all its rows

Found by an independent tester (a model). `NOWAIT` gave 55P03, and `SKIP LOCKED` no row, for seats whose price alone was changed.

**Cause.** Spilled writes were tested by the union of their columns over the whole index.

**Fix.** The test reads the columns of the writes of that key.

One spilled `FOR UPDATE` or `DELETE` had the same effect, which mattered more once foreign-key checks locked. A deletion now conflicts by its write alone, and up to 1,024 locks of `FOR UPDATE` stay in the lock table
(`sim.TestSpilledForUpdateAndDeletionCoverOnlyTheirRows`). That first missed a lock on a row whose write was spilled already (one-lock-after-spill-blocks-all-child-inserts), which now enters the lock table too.

**Open.** A further one in the same statement or routine still makes all spilled keys of its index exclude `FOR KEY SHARE`, because the files do not record the mode of a lock
(`sim.TestKnownBugSpilledForUpdateCoversWholeIndex`).

**Cost.** None: the same blocks are read.

**Test.** `sim.TestKeyShareLockIgnoresSpilledChangesOfOtherRows`.
