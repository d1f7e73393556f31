# A cursor over a sorted list of keys locked ahead

Found by an independent tester (a model). With `WHERE id IN (...) ORDER BY other FOR UPDATE`, the first fetch locked all rows. After a `ROLLBACK TO`, later rows were returned without a lock, even one that the transaction had deleted.

**Cause.** Rows that are named by key are locked by their first read, which put the sort above the locks.

**Fix.** In a cursor, each fetch locks its row again, and omits one that the transaction has changed. With `SKIP LOCKED`, the query finds and sorts its rows first, as any other claim does.

**Failed attempt.** At first every such query found its rows by a snapshot read. Another tester showed that it then omitted rows that had begun to match since the snapshot (sorted-key-list-locks-from-stale-snapshot). So other queries
still lock in the order of their keys.

**Open.** The first fetch still locks all rows, unless the query has `SKIP LOCKED`. Making those locks implicit [failed the cursor](sorted-key-list-cursor-fails-after-update-of-unfetched-row.md), and was undone.
`sim.TestKnownBugCursorOverSortedKeyListLocksAhead` shows it. That first read also omits a row that the transaction has updated, even if `ROLLBACK TO` undoes the update before the row is fetched.
An independent tester (a model) found that; no fix was attempted. `sim.TestKnownBugSortedCursorOmitsRowOfRolledBackUpdate` shows it.

**Cost.** Further requests for each row of such a cursor.

**Test.** `sim.TestCursorOverSortedKeyListLocksRowsAtTheirFetch`, `sim.TestLockByKeyTestsLatestVersion`.
