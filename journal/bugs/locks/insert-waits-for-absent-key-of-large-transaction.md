# An insert waits beyond its lock_timeout for a key that a large transaction has found absent

Found by reading the guarantees, which name this exception. A transaction skips over 1,024 rows with `ON CONFLICT DO NOTHING` because of another unique index. An insert of one of the later primary keys waits 1.5 s beyond its `lock_timeout`,
and gets 40001. 0.5.0 does the same; PostgreSQL inserts at once.

**Cause.** From `maxImplicitAbsentKeys` reads on, and once its reads are summarized or its locks spilled, only the lock protects a transaction's read of an absent key. So that lock cannot be released for the insert, and 55P03 would be false, since no client has requested it.

**Failed attempt.** Without that bound the test's insert succeeds. But every row of a bulk `ON CONFLICT` then keeps a read for validation, which the bound exists to prevent, and summarized and spilled keys still wait.

**Open.** Releasing the lock would have to abort its holder, which gives the 40001 to the larger transaction.

**Test.** `sim.TestKnownBugLockOnAbsentKeyOutlastsLockTimeout`.
