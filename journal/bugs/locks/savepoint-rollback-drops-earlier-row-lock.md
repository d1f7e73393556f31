# Rolling back a large `UPDATE` releases earlier row locks

Found by an independent tester (a model). After `SELECT ... FOR UPDATE`, `SAVEPOINT`, an update of 100,000 rows and `ROLLBACK TO`, another
session could lock the first row.

## Cause

A spill replaced each written key's lock, whenever that was granted, and the rollback dropped the spill.

## Fix

The write goes to the spill, but a lock with an explicit mode from before the statement stays in the lock table.

`TestRolledBackSpillKeepsEarlierLocks` shows it.
