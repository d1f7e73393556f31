# CREATE INDEX CONCURRENTLY still filled a nearly full store

Found by an independent tester (a model), in the fix of [concurrent-index-keeps-store-full](concurrent-index-keeps-store-full.md). With 25 to 120 MiB free, the store became full, and other commits waited for a minute or more.

**Cause.** The guard compared the last reported free space, which lacks the batches in flight and the history, flushes and compactions that follow committed ones. Also, only an equal or lower report renewed the lowest one,
so after a slight rise it expired, and the store counted as empty.

**Fix.** The guard subtracts four times the bytes of the entries written so far, up to 128 MiB. The free space is the lowest report of the current and the previous 10 s.

**Failed attempt.** A fixed amount for each batch: a batch has between no entry and 512 KiB.

**Cost.** With less than 640 MiB free, an index is refused sooner. The factor is an estimate, and other writers can still fill the store.

**Tests.** `objstore.TestSpaceGuardCountsWritesThatNoReportIncludes`, `objstore.TestSpaceGuardWaitsWhileFreeSpaceRisesBelowItsLimit`, `sql.TestConcurrentIndexIsDroppedBeforeItFillsTheStore`.
