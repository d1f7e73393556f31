# A DELETE that deleted nothing waited for inserts of children

Found by an independent tester (a model), minutes after [foreign-key checks began to lock](../../decisions/foreign-key-locks.md). "Delete the cart if it is empty" waited for open inserts of items, blocked later ones, and
deadlocked with them. Another tester had seen the second half with `FOR KEY SHARE` alone (rejected-row-upgrades-lock-to-for-update).

**Cause.** A statement that names its row by key took the lock of `FOR UPDATE` first, and tested the other conditions afterwards. The owner tests simple ones before it locks, but not on a row that the transaction had changed or locked,
and that upgrade was never withdrawn.

**Fix.** On a table that foreign keys reference, a condition that the owner cannot test is evaluated under the lock of `FOR NO KEY UPDATE`, and only an accepted row gets the stronger one. The first lock becomes implicit in between, and ends if
the second must wait, or [a holder that then updates the row would deadlock](waiting-delete-deadlocks-key-share-holder.md). On the transaction's own row, the owner tests the simple conditions before it upgrades the lock.

**Failed attempt.** The first fix found the row by a snapshot read, as a scan does. A third tester showed that it missed a row that had begun to match since the snapshot, and gave 40001 at the commit (keyed-for-update-tests-stale-snapshot).

**Cost.** Two further requests for such a statement. A list of keys takes one more for each accepted row.

**Test.** `sim.TestLockOfRejectedRowIgnoresInsertsOfChildren`, `sim.TestLockByKeyTestsLatestVersion`, `sim.TestInserterUpdatesItsParentWhileConditionalLockWaitsForIt`.
