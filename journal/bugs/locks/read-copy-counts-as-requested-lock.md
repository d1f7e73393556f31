# A read copy made lock_timeout fail a write

Found by a developer (a model), while checking the documented wait for the copy of a sealed node. A write got 55P03 if the holder of a copy took longer than `lock_timeout` to return it,
although [only requested locks](../../decisions/requested-locks.md) may cause that.

**Wrong guess.** The guarantees said that this wait lasts 1.5 s beyond the timeout, which 0.4.0 had not. That was true only of `FOR UPDATE` on a copy that serves foreign-key checks.

**Cause.** The lock of a read lease is explicit, and its owner was not marked as internal.

**Fix.** It is. A sealed node returns no copy, so once the holder is sealed, the timeout ends both waits with 40001.

**Cost.** A write waits up to 1.5 s beyond its timeout for a holder that is slow but not sealed.

**Test.** `sim.TestReadCopyDoesNotFailWriterWithLockTimeout`, `sim.TestLockTimeoutEndsWaitForCopyOfSealedNode`.

**Open.** The wait beyond `lock_timeout`: `sim.TestKnownBugCopyOfSlowNodeOutlastsLockTimeout`.
