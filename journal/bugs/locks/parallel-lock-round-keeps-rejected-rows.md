# Rejected rows stayed locked after an interrupted parallel round

Found by an independent tester (a model). `SKIP LOCKED` returned one of four free seats beside an `UPDATE` that had changed nothing.

**Cause.** The round discarded the rows that an owner had locked before it met a held or moved one. They were locked again, and `Unlock` keeps a lock with two requests.

**Fix.** The round uses those rows.

**Cost.** None.

**Test.** `sim.TestInterruptedParallelLockRoundKeepsNoRejectedRow`.
