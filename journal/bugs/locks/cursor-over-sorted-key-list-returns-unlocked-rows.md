# A cursor over a sorted list of keys locked ahead

Found by an independent tester (a model). With `WHERE id IN (...) ORDER BY other FOR UPDATE`, the first fetch locked all rows. After a `ROLLBACK TO`, later rows were returned without a lock, even one that the transaction had deleted.

**Cause.** Rows that are named by key are locked by their first read, which put the sort above the locks.

**Fix.** In a cursor, the first read takes no lock. It reads the latest versions of only the columns that [the order uses](sorted-key-cursor-fails-after-lock-wait.md) (`kv.LatestRow`), and is validated.
Each fetch then locks and reads its row, and omits one that the transaction has changed. With `SKIP LOCKED`, the query finds and sorts its rows as any other claim does.

**Failed attempts.**

- Every such query found its rows by a snapshot read. Another tester showed that it then omitted rows that had begun to match since the snapshot (sorted-key-list-locks-from-stale-snapshot). So queries
  outside a cursor still lock in the order of their keys.
- The first read kept its locks, and each fetch locked its row again. That locked ahead, and omitted a row that the transaction had updated before the first fetch, even if `ROLLBACK TO` undid the update in time.
  An independent tester (a model) found the latter.
- Those locks became implicit, which [failed the cursor](sorted-key-list-cursor-fails-after-update-of-unfetched-row.md) after an update of any column, since an exclusive read covers all.

**Cost.** Further requests for each row of such a cursor. A concurrent change of an unfetched row's sort key no longer waits, but gives the cursor 40001, as for a range of keys and as in a serializable
transaction of PostgreSQL.

**Test.** `sim.TestCursorOverSortedKeyListLocksRowsAtTheirFetch`, `sim.TestCursorOverSortedKeyListReturnsLatestVersions`, `sim.TestCursorOverSortedKeyListFailsAfterChangeOfSortKey`,
`sim.TestSortedCursorReturnsRowOfRolledBackUpdate`, `sim.TestLockByKeyTestsLatestVersion`.
