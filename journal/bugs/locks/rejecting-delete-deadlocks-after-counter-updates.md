# Two DELETEs that reject their row deadlock after counter updates

Found by an independent tester (a model). Two transactions each insert a child, add to a counter of its parent, and run a `DELETE` whose condition on the counter rejects that parent. They deadlocked in 3 of 83 runs,
in 1 of 87 before foreign-key checks took locks, and never in PostgreSQL.

**Cause.** Counter updates of one row run side by side, whereas PostgreSQL makes the second wait. Each `DELETE` then needs the counter's value, and waits for the other transaction's open update.

**Open.** No fix was attempted. The younger transaction gets 40001, and the older commits.

**Test.** `sim.TestKnownBugRejectingDeletesDeadlockAfterCounterUpdates`.
