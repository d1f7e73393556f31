# A plain SELECT waited without bound

Found by an independent tester (a model). Its learned lock waited for a transaction that itself waited for an idle one.

**Cause.** A learned lock stopped waiting only for a holder that was idle, and a waiting or busy holder never is.

**Fix.** It stops waiting for any open transaction that has held locks for 1 s.

**Rejected.** A limit on the whole wait would dissolve a long queue that is making progress.

**Cost.** None.

**Test.** `sim.TestAdaptiveLockWaitsAtMostOneSecondForActiveHolder`.
