# A writer waits beyond its lock_timeout for a counter update that matched nothing

Found by an independent tester's comparison (a model) of which statement blocks which, on Spate and on PostgreSQL.

**Symptom.** An open transaction has run `UPDATE ... SET stock = stock - 1 WHERE id = 1 AND stock >= 1`, or such an upsert, and the condition was false. Another deletes the row or assigns the counter.
It waits 1.5 s beyond its `lock_timeout`, and gets 40001. 0.5.0 does the same. PostgreSQL writes at once after the `UPDATE`, and gives 55P03 after the upsert. The guarantees named three such cases, and not this one.

**Cause.** The guard of the false condition is an [unrequested lock](../../decisions/requested-locks.md). `preemptLocks` turns it into a read lock on the counter, so the writer gets the row lock, but its write waits for the holder.

**Open.** No fix was attempted. The lock is what keeps "sold out" true until the holder commits. Releasing it needs a validation of the condition in its place, which changes the protocol of `spec/escrow`, to avoid only a retry.

**Test.** `sim.TestKnownBugGuardOfRejectedCounterUpdateOutlastsLockTimeout`.
