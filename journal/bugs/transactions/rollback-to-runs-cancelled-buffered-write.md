# ROLLBACK TO ran the buffered write of a cancelled statement

Found by an independent tester (a model). After a cancelled `INSERT`, `ROLLBACK TO` waited without bound for the lock on one of its rows,
and the transaction was lost if the holder committed.

**Cause.** A rollback first sent all buffered operations. An exception handler needs that, because its error can follow from an assumed result.

**Fix.** The rollback of a client discards the operations buffered since its savepoint. The client has seen nothing that depends on them.

**Cost.** None.

**Test.** `sim.TestRollbackToSavepointDiscardsBufferedWriteOfCancelledStatement`.
