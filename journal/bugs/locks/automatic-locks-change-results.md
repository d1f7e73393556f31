# Learned locks changed results

Found by an independent tester (a model). After a plain `SELECT`, `NOWAIT` failed and `SKIP LOCKED` skipped a row that nobody
had locked. Adding `FOR SHARE` made the lock exclusive for good.

**Cause.** A learned lock blocked like any other, and a lock had one origin for all its modes.

**Fix.** Learned locks have their own origin, and each mode keeps its own. A request that does not wait takes a learned lock
away, and so does an expired `lock_timeout`. It also ends after 1 s, or when its holder prepares without having written the
row. The read is validated in every case.

**Rejected.** Weakening the locks of a retry in the same way would let it starve.

**Cost.** A transaction that takes over 1 s between its read and its update can conflict, until its retry locks apply.

**Test.** `sim.TestAdaptiveLockChangesNoResult`, `sim.TestAdaptiveLockUnderSharedLockExpires`.
