# A cursor kept its locks on rows that its condition rejected

Found by an independent tester (a model). A locking cursor over a list of keys with a `LIKE` condition left the rejected rows locked, so other workers skipped them.

**Cause.** A cursor reads each row twice, to see whether its own transaction has changed it. The owner counted two requests, and withdraws a lock only if one has taken it.

**Fix.** The second read is marked as a repetition of the first.

**Rejected.** A second read without a lock: under `FOR KEY SHARE` it could see another transaction's update, and omit the row.

**Cost.** None.

**Test.** `sim.TestCursorKeepsNoLockOnRejectedRow`.
