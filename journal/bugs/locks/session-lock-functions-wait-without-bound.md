# Session-level lock functions waited without bound for a failed partition

Found by an independent tester (a model).

**Symptom.** Without controllers, `pg_try_advisory_lock` waited for the whole outage, and `pg_advisory_unlock` returned true after
10 s without having released the lock.

**Cause.** Their own transactions were repeated after every retryable error, and the proxy held its reply for all attempts to
unlock.

**Fix.** A statement reports an unavailable partition and overload. An unlock gets that error from the check at the start of its
request. If the partition fails after that, the proxy replies after 2 s and goes on in the background.

**Cost.** A waiting `pg_advisory_lock` gets `40001` if a failover of the lock's partition takes more than 1.5 s.

**Test.** `TestLockFunctionsWaitBoundedTimeForPartition` in `internal/proxy`.
