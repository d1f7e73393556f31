# FOR UPDATE of an own row admitted FOR KEY SHARE

Found by an independent tester (a model). After `UPDATE` and `SELECT ... FOR UPDATE` of one row, another session's
`FOR KEY SHARE NOWAIT` was granted. PostgreSQL gives `55P03`.

**Cause.** A read of a row that the transaction has written took no lock, although the write's lock is weaker. Likewise, the holder of
any exclusive lock never waited, so `FOR UPDATE` after `FOR NO KEY UPDATE` passed the holders of `FOR KEY SHARE`.

**Fix.** Such a request waits for those holders and strengthens the lock, also one that has spilled. `ROLLBACK TO` weakens it again.
A spill records that strength per index and shard, with the savepoint of the first such lock.

**Cost.** These waits, which PostgreSQL has too. Repeating `FOR UPDATE` on a row of another node always takes a round trip.

**Test.** `sim.TestForUpdateStrengthensOwnLock`, `sim.TestRollbackWeakensSpilledLock`, `sim.TestKeyShareLockWaitsOnlyForSpilledChangesOfKeys`.
