# lock_timeout summed the waits for several holders of FOR KEY SHARE

Found by an independent tester (a model). A `DELETE` that waited for two holders, each for less than `lock_timeout`, got `55P03`. PostgreSQL succeeds.

**Cause.** The fix of [the counter deadlock](counter-waiter-hides-deadlock.md) kept the timeout running through every change of a key's blockers.

**Fix.** The timeout restarts when the awaited reader has ended or prepared, and [no older one remains](idle-key-share-holder-escapes-lock-timeout.md). Other changes of the blocker do not restart it, and probes keep their schedule.

**Cost.** As in PostgreSQL, `lock_timeout` does not end a `DELETE` behind an unbroken series of short holders.

**Test.** `sim.TestLockTimeoutAppliesToEachKeyShareHolder`. It replaces a test that required the sum.
