# A waiter for an advisory lock blocks a move

Found by an independent tester (a model). While `pg_advisory_xact_lock` waits for a session-level holder, the partition of the lock does not
move, so a scale-in waits for that holder. No request fails.

**Cause.** The waiter first locks the key, which keeps its position in the queue, and then waits for the holder's grant. That lock is pinned
like a granted one.

**Fix.** None; the bug is open. Each of these, which were analyzed and not built, breaks a promise:

- Pinning only after the wait lets a move abort the waiter, also in a `READ ONLY` transaction.
- Waiting before the lock, or in a child transaction, lets session-level requests overtake the waiter without end.

A fix needs the queue to move with the partition.

**Test.** `sim.TestKnownBugWaiterForAdvisoryLockBlocksMove` is expected to fail, and passes while the bug shows.
