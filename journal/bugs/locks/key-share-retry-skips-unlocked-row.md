# FOR KEY SHARE of a retry skipped, or failed on, a row without a conflicting lock

Found by an independent tester (a model). One transaction had updated a non-key column, and another waited for `FOR UPDATE`. For a younger transaction
with two conflicts, `FOR KEY SHARE SKIP LOCKED` returned no row, and `NOWAIT` gave `55P03`. PostgreSQL returns the row.

**Cause.** [The fix for starvation by deadlock victims](deadlock-victims-starve-oldest-transaction.md) applied the wait policy to a waiter as if it held a lock.

**Fix.** `findDelayedOlderWaiter` ignores waiters for `NOWAIT` and `SKIP LOCKED`.

**Cost.** Deadlock victims with these options can [starve the waiter](reconnecting-victims-starve-oldest-transaction.md), as they could before that fix.
Without them, the retry still waits where PostgreSQL does not; [sql.md](../../../docs/reference/sql.md) lists that difference.

**Test.** `sim.TestNonblockingKeyShareOfRetryIgnoresWaiters`.
