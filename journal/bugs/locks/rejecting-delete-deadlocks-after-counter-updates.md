# Two DELETEs that reject their row deadlock after counter updates

Found by an independent tester (a model). Two transactions each insert a child, add to a counter of its parent, and run a `DELETE` whose condition on the counter rejects that parent. They deadlocked in 3 of 83 runs,
in 1 of 87 before foreign-key checks took locks, and never in PostgreSQL.

**Cause.** Counter updates of one row run side by side, whereas PostgreSQL makes the second wait. Each `DELETE` then needs the counter's value, and waits for the other transaction's open update.

**Open.** The younger transaction gets 40001, and the older commits. Once both updates have returned, each `DELETE` depends on the other's outcome, unless its condition is false for all outcomes.
Deciding that as a counter update's condition would cover only linear conditions, and was not built. A node that sees this pattern often [locks the row at the update](../../decisions/counter-algebra.md).

**Test.** `sim.TestKnownBugRejectingDeletesDeadlockAfterCounterUpdates`.
