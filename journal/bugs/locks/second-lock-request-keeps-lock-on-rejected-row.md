# A rejected row stayed locked after an earlier, weaker lock

Found by an independent tester (a model). After a decrement that matched nothing, or `FOR KEY SHARE`, an `UPDATE` that changed no row hid it from `SKIP LOCKED`.

**Cause.** The owner ignored the conditions if the transaction had any requested lock on the row, and `Unlock` worked only on a lock with a single request.

**Fix.** Only an exclusive lock or an own write disables the conditions. `Unlock` withdraws the exclusive mode alone if the latest request has added it.

**Cost.** None.

**Test.** `sim.TestRejectedRowKeepsOnlyEarlierLocks`.
