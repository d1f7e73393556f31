# One new row of a large upsert blocked FOR KEY SHARE on all its rows

Found by an independent tester (a model). `NOWAIT` gave 55P03, and `SKIP LOCKED` no row, for seats whose price alone was changed.

**Cause.** Spilled writes were tested by the union of their columns over the whole index.

**Fix.** The test reads the columns of the writes of that key.

**Open.** One spilled `FOR UPDATE` or `DELETE` lock still makes all spilled keys of its index exclude `FOR KEY SHARE`, because the files do not record the mode of a lock
(`sim.TestKnownBugSpilledForUpdateCoversWholeIndex`).

**Cost.** None: the same blocks are read.

**Test.** `sim.TestKeyShareLockIgnoresSpilledChangesOfOtherRows`.
