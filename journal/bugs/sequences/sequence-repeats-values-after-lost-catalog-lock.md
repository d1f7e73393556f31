# A sequence repeated values after a transaction had lost the catalog lock

Found by an independent tester (a model). After a move or a failover, committed rows had the serial values 130, 130, 131, 131. 0.4.0 passed the script.

**Cause.** An allocation skipped the lock on the sequence's definition if its caller had changed the catalog, or had taken that lock itself. But a caller loses its locks
unaware. So it reserved values from a counter whose state an open `ALTER SEQUENCE` had already copied, and the allocator served them to everybody.

**Fix.** Every update of a counter takes the definition's lock in its own transaction; the flag that skipped it is gone. That would make `nextval` wait for its own `ALTER
SEQUENCE`, so only a change that replaces the counter now takes the lock.

**Rejected.** Passing the holder's ID to the allocation. It would have to travel through batched requests and early extensions, which outlive their callers.

**Cost.** `nextval` no longer waits for an uncommitted `OWNED BY`, `START` or a change of nothing. It gets 40001 if eight changes in a row overtake it.

**Test.** `sim.TestNextvalAfterLostCatalogLockWaitsForSequenceChange`, `sim.TestNextvalFollowsOwnChangeThatKeepsTheCounter`.
