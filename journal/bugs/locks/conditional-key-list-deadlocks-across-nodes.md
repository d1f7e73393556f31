# A conditional lock of keys on two nodes deadlocked with the inserter of a child

Found by an independent tester (a model). It is a regression of the locks of foreign-key checks; 0.5.0 and PostgreSQL commit both transactions.
One transaction inserts a child of row 1. Another runs `id IN (1, 2) AND sold < capacity FOR UPDATE`, and waits for it. When the first updates row 2, which is on another node, the second gets 40001.

**Cause**, by reading. A first read tests the condition under weaker locks on both rows. When the full lock must wait, `releaseImplicitLocks` releases those of its own node only.

**Fix.** Each row gets both locks before the next is read, which is PostgreSQL's order. While the statement waits, it holds nothing on a later row.

**Rejected.** Undoing the first read would make a statement that rejects its row [conflict with inserts of children](delete-of-no-row-conflicts-with-child-inserts.md) again, which is more common.
Releasing the weaker locks on every node needs a message from a waiting participant.

**Cost.** Three round trips for each key on another node, in place of one. The same tester had measured 0.5 to 0.9 s for 10,000 such keys with one, and 0.08 s without the first read. It applies only to `FOR UPDATE` and `DELETE`
by a list of keys of a referenced table, with a condition that the owner cannot test.

**Test.** `sim.TestConditionalLockHoldsNoLaterRowWhileItWaitsForInserter`.
