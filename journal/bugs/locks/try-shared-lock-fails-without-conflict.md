# pg_try_advisory_lock_shared failed beside shared holders

Found by an independent tester (a model).

**Symptom.** While another session polled for the exclusive lock, a tenth of the calls returned false.

**Cause.** The poller locked the key exclusively before it looked at the grants.

**Fix.** Every request that does not wait checks the grants first.

**Cost.** One more read for each try-lock.

**Test.** `TestFailingTryLockExcludesNoSharedLock` in `internal/proxy`.
