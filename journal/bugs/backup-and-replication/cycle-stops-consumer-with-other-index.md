# A cycle of updates stops a consumer whose unique index is outside the cycle

Open. Found by an independent tester (a model). Under `publish = 'insert, update'`, two rows form a cycle through the primary key and one unique index, and one of them takes a value of a second unique index from a third row.
A consumer that has only the second index stops with a duplicate key, although a valid order exists for it.

**Cause, from reading.** [`restorePrimaryKeyOrder`](cycle-of-updates-stops-consumer-without-index.md) moves the row that releases a primary key forward, and so also before its own predecessors outside the cycle.

**Not attempted.** Dropping an edge of a unique index within each cycle, before the sort, would keep all other edges. That needs the strongly connected components and a new order for all such transactions, and the consumer stops visibly.

**Test.** `sim.TestKnownBugCycleOfUpdatesMisordersAnotherUniqueIndex`.
