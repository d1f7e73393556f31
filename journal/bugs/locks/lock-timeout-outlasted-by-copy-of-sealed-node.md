# A write waited 1.5 s beyond lock_timeout for the read copy of a sealed node

Found by a reviewer (a model), who compared the guarantees of 0.4.0 and 0.5.0: the former ended this wait at `lock_timeout`.

**Cause.** Since [only requested locks give 55P03](../../decisions/requested-locks.md), any other lock gets 1.5 s to end by itself. A sealed node returns no copy.

**Fix.** Once the holder of the copy is sealed, the timeout gives 40001 at once.

**Cost.** Such a write can fail where a quick recovery would have let it finish.

**Test.** `sim.TestLockTimeoutEndsWaitForCopyOfSealedNode`.
