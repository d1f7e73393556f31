# A long deadlock cycle was never detected

Found by an independent tester (a model). 36 transactions, each waiting for the next one on another node, still waited after
20 s.

**Cause.** A probe was dropped after 32 messages. That limit stood in for a record of where the probe had been.

**Fix.** The limit is gone, because [each probe crosses an edge once](deadlock-probes-multiply-without-bound.md).

**Rejected.** A higher limit only moves the bug, and multiplies the messages.

**Cost.** None.

**Test.** `sim.TestLongDeadlockCycleAbortsItsYoungestTransaction`.
