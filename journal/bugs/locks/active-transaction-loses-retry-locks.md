# An active transaction lost its retry locks

Found by an independent tester (a model). It read a counter, worked on another node for 2 s, and failed in all 15 attempts.

**Cause.** Each participant measured idleness by its own operations.

**Fix.** The coordinator measures it for the transaction, and reports it to a participant before that would count as idle. A
single request never loses these locks.

**Cost.** About two messages per second and participant for an active transaction that lasts over 0.5 s.

**Test.** `sim.TestRetryLockLastsWhileTransactionIsActiveOnAnotherNode`.
