# ON CONFLICT DO NOTHING starved a deletion

Found by an independent tester (a model). While eight sessions repeated short transactions with `INSERT ... ON CONFLICT DO NOTHING` of one existing row,
a `DELETE` of that row waited until the load ended, 18 s later.

**Cause.** An [attempt to narrow the lock of `DO NOTHING`](do-nothing-locks-existing-row.md) gave it a shared lock on the row's existence. That lock
was granted while the deletion waited, so its holders overlapped without end.

**Fix.** The attempt is reverted, so a later insert queues behind the deletion, which then took 1.5 s.

**Cost.** `DO NOTHING` locked the existing row, until [validation replaced that lock](do-nothing-locks-existing-row.md).

**Test.** `sim.TestDoNothingDoesNotDelayDelete`.
