# A conditional lock of keys on two nodes deadlocks with the inserter of a child

Found by an independent tester (a model). It is a regression of the locks of foreign-key checks; 0.5.0 and PostgreSQL commit both transactions.
One transaction inserts a child of row 1. Another runs `id IN (1, 2) AND sold < capacity FOR UPDATE`, and waits for it. When the first updates row 2, which is on another node, the second gets 40001.

**Cause**, by reading. A first read tests the condition under weaker locks on both rows. When the full lock must wait, `releaseImplicitLocks` releases those of its own node only.

**Open.** No fix was tried. The error is safe to retry. Undoing the first read would make a statement that rejects its row [conflict with inserts of children](delete-of-no-row-conflicts-with-child-inserts.md) again, which is more common.

**Cost** of that first read, by the same tester: a conditional lock of 10,000 keys on other nodes takes 0.5 to 0.9 s instead of 0.08 s.

**Test.** `sim.TestKnownBugConditionalLockOnTwoNodesDeadlocksWithInserter`.
