# An open transaction used the counter from before setval

Found by an independent tester (a model). A transaction without writes received 11 to 20 after a committed `setval`, and so
did another.

**Cause.** `setval` creates a new counter. A transaction without writes validated the sequence only at its snapshot, where
the old counter was current.

**Fix.** After `nextval`, the next reply validates the catalog as that of a writer does, and the statement runs again with
the new counter.

**Cost.** None.

**Test.** `sim.TestOpenTransactionUsesCounterOfCommittedSetval`.
