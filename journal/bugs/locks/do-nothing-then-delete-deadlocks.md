# ON CONFLICT DO NOTHING deadlocked with a deletion

Found by an independent tester (a model). Two sessions ran `INSERT ... ON CONFLICT DO NOTHING` and `SELECT ... FOR UPDATE` on an existing row. When
the holder of the lock deleted the row, one of them got `40001`.

**Cause.** An [attempt to narrow the lock of `DO NOTHING`](do-nothing-locks-existing-row.md) gave the second session a shared lock on the row's
existence. The deletion waited for that lock, while its holder waited for the exclusive one.

**Fix.** The attempt is reverted, so the second session waits without a lock.

**Cost.** `DO NOTHING` locked the existing row, until [validation replaced that lock](do-nothing-locks-existing-row.md).

**Test.** `sim.TestDoNothingDoesNotDeadlockWithDeleteByLockHolder`.
