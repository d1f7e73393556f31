# A setval that was rolled back still blocked nextval

Found by an independent tester (a model), in [the fix for repeated values](uncommitted-setval-repeats-values.md). After `SAVEPOINT`,
`setval` and `ROLLBACK TO`, every insert that used the sequence waited for the end of that transaction.

**Cause.** `ROLLBACK TO` kept the locks in system indexes, the sequence's among them. A `nextval` that had waited for a `setval` also kept
its shared lock, so the next `setval` waited for it, and every other `nextval` behind that.

**Fix.** `ROLLBACK TO` or an exception handler releases the sequence locks taken since the savepoint. A waiting `nextval` takes its lock after a savepoint of its
own, and releases it once it has its value.

**Rejected.** Waiting in a separate transaction would hide the wait from deadlock detection.

That a rollback undoes `setval` at all differs from PostgreSQL, and is [documented](../../../docs/reference/sql-schema.md#sequences). It stays: a
failed script that empties a table and resets its sequence would otherwise leave old rows ahead of the counter.

**Cost.** After such a wait, one call to each participant. A handler that undoes a `setval` visits all of the transaction's locks.

**Test.** `sim.TestRollbackToSavepointUnlocksSequence`, `sim.TestNextvalKeepsNoLockAfterWaitForSetval`,
`sim.TestExceptionHandlerUndoesSetvalAndUnlocksSequence`.
