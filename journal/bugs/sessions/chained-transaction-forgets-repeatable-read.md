# AND CHAIN and RESET ALL forgot REPEATABLE READ

Found by an independent tester (a model). A `READ ONLY` transaction then lost its snapshot at an advisory lock.

**Cause.** They kept the access mode and `DEFERRABLE`, but not the level that the client had asked for.

**Fix.** They keep that too.

**Cost.** None.

**Test.** `sim.TestRepeatableReadOutlastsChainAndReset`.
