# Short holders of FOR KEY SHARE postponed lock_timeout behind an idle one

Found by an independent tester (a model), in [the timeout for each holder](lock-timeout-sums-key-share-holders.md). A `DELETE` behind one idle holder and
overlapping short ones never got `55P03`. PostgreSQL gives it in time.

**Cause.** A write awaits any one of its readers, which could always be a short one, and the end of that one restarted the timeout.

**Fix.** The timeout restarts only if no older transaction still holds the row.

**Rejected.** Always awaiting the oldest reader would visit all readers at each wake-up of every write.

**Cost.** A write with a `lock_timeout` visits the row's readers when its blocker ends.

**Test.** `sim.TestShortKeyShareHoldersDoNotPostponeLockTimeoutBehindIdleOne`.
