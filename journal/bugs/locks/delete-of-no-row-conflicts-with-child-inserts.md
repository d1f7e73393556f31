# A DELETE that deleted nothing waited for inserts of children

Found by an independent tester (a model), minutes after [foreign-key checks began to lock](../../decisions/foreign-key-locks.md). "Delete the cart if it is empty" waited for open inserts of items, blocked later ones, and
deadlocked with them. Another tester had seen the second half with `FOR KEY SHARE` alone (rejected-row-upgrades-lock-to-for-update).

**Cause.** A statement that names its row by key took the lock of `FOR UPDATE` first, and tested the other conditions afterwards. The owner tests simple ones before it locks, but not on a row that the transaction had changed or locked,
and that upgrade was never withdrawn.

**Fix.** On a table that foreign keys reference, a condition that the owner cannot test makes the statement find its row first, as a scan does. On the transaction's own row, the owner tests the simple ones before it upgrades the lock.

**Rejected.** Taking the weaker lock first and upgrading it would bring back [the deadlock with a holder that then updates the row](waiting-delete-deadlocks-key-share-holder.md).

**Cost.** A further read for such a statement.

**Test.** `sim.TestLockOfRejectedRowIgnoresInsertsOfChildren`.
