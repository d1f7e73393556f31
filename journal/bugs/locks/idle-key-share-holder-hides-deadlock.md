# An idle holder of FOR KEY SHARE delayed the detection of a deadlock

Suspected by an independent tester (a model), and reproduced in the simulator. Two transactions hold `FOR KEY SHARE` on a row that a third deletes. The
second holder then waits for a lock of the deleter. That deadlock was detected only after the first holder had ended.

**Cause.** A step reports one blocker, and probes followed only that edge. The waits of schema changes for open transactions, and that for several
shared session-level advisory locks, had the same mistake.

**Fix.** `listBlockers` lists every reader of the blocked write and every awaited transaction, anew for each probe. Advisory locks needed
[another fix](idle-advisory-holder-hides-deadlock.md).

**Rejected.** Storing the list at each step leaves stale edges, which would report deadlocks that no longer exist.

**Cost.** A pass over the row's readers, or the node's transactions, per probe. `spate_lock_waits` has a row for each of these blockers.

**Test.** `sim.TestIdleBlockerHidesNoDeadlock`, `proxy.TestIdleSharedSessionLockHidesNoDeadlock`.
