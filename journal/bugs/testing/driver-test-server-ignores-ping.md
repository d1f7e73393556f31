# The load driver's test server did not answer a ping

`driver.TestCancelEndsTheSchedule` failed once in CI, after 30 s, with `Ping failed while syncing conn`.

**Cause.** pgx starts a background read when a write takes over 15 ms, as it can on a busy machine, and `SyncConn` then sends a ping. The test's server ignored simple queries.

**Fix.** It answers them. No assertion changed. A direct ping of that server timed out before the change, and succeeds after it; that check was not kept.
