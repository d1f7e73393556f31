# A waiter for an advisory lock blocks a move

Found by an independent tester (a model). While `pg_advisory_xact_lock` waits for a session-level holder, the partition of the lock does not
move, so a scale-in waits for that holder. No request fails.

**Cause.** The waiter first locks the key, which keeps its position in the queue, and then waits for the holder's grant. That lock is pinned
like a granted one.

**Fix.** For that wait, the lock passes to a child transaction, which a move may abort, and then back. Both steps go ahead of the
queue. The waiter drops its empty participant, so the node can leave. After a move it joins the new owner's queue.

**Rejected.** Pinning only after the wait lets a move abort the waiter, also in a `READ ONLY` transaction. Waiting before the lock, or in a
child that just releases it, lets session-level requests overtake the waiter without end.

**Cost.** Four more round trips for such a wait, and a field of the operation. A transaction that holds the lock in shared mode and waits to
upgrade it keeps the partition, as every holder does.

**Test.** `sim.TestWaiterForAdvisoryLockOutlivesScaleInOfItsPartition`, `sim.TestWaiterForSessionLevelHolderKeepsItsPosition`,
`sim.TestFailedUpgradeKeepsSharedAdvisoryLock`.
