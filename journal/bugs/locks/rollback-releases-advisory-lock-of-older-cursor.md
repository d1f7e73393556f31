# ROLLBACK TO releases an advisory lock that an older cursor took

Found by an independent tester (a model). A cursor declared before a savepoint calls `pg_try_advisory_xact_lock` in a `FETCH` after it. `ROLLBACK TO` releases that lock; PostgreSQL keeps it.

**Cause.** A lock belongs to the savepoint that is current when it is taken, not to that of its cursor.

**Fix.** The lock counts as taken where the cursor was declared. Once the query has entered an `EXCEPTION` block, which must be able to release it, the current savepoint applies as before.

**Test.** `sim.TestRollbackKeepsAdvisoryLockOfOlderCursor`.
