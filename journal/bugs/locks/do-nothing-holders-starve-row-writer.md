# ON CONFLICT DO NOTHING starved a writer of the row

Found by an independent tester (a model). While five sessions repeated `INSERT ... ON CONFLICT DO NOTHING` and an `UPDATE` of the same row, another
session's `UPDATE` waited until that load ended, 18 s later.

**Cause.** An [attempt to narrow the lock of `DO NOTHING`](do-nothing-locks-existing-row.md) gave it a shared lock on the row's existence, which was
granted without queueing. A waiter that holds a lock on the row precedes all waiters that hold none, whatever their age.

**Fix.** The attempt is reverted, so the insert queues for the exclusive lock. Ordering such holders by age was rejected: it would leave
[the deadlock with deletions](do-nothing-then-delete-deadlocks.md).

**Cost.** `DO NOTHING` locked the existing row, until [validation replaced that lock](do-nothing-locks-existing-row.md).

**Test.** `sim.TestDoNothingDoesNotBypassWaitingWriter`.
