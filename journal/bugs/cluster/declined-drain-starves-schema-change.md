# A move that was then declined aborted every long migration

Found by an independent tester (a model). While an advisory lock postponed a scale-in, a schema change of 3 s in one request ran ten times and got `40001`, until that lock ended.

**Cause.** The source gave the lock's holder 150 ms before it declined, but ended rerunnable holders of the same range after 10 ms. The controller repeated the intent every 2.5 s.

**Fix.** A release aborts nobody while a holder can still make it decline.

**Cost.** Each attempt still closes the range to new locks for 150 ms.

**Test.** `sim.TestDeclinedMoveAbortsNoTransaction`.
