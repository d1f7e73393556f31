# A cancellation undid the lock calls of its statement

Found by an independent tester (a model).

**Symptom.** After a cancelled `SELECT pg_advisory_unlock(3), pg_sleep(2)`, the session still had the lock.

**Cause.** Every failure without a confirmed error restored the locks from the start of the statement.

**Fix.** A cancellation or timeout keeps the completed calls, as in PostgreSQL: both those that lock and those that unlock.

**Cost.** None.

**Test.** `TestLockCallsOutliveCancellationOfTheirStatement` in `internal/proxy`.
