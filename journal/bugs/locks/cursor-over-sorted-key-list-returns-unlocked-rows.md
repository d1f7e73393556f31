# A cursor over a sorted list of keys locked ahead

Found by an independent tester (a model). With `WHERE id IN (...) ORDER BY other FOR UPDATE`, the first fetch locked all rows. After a `ROLLBACK TO`, later rows were returned without a lock, even one that the transaction had deleted.

**Cause.** Rows that are named by key are locked by their first read, which put the sort above the locks. Without a cursor, that also took the locks in another order than `ORDER BY`, on which applications rely to avoid deadlocks.

**Fix.** If such a query needs a sort, it finds and sorts its rows first, and then locks them, as any other does.

**Cost.** A further read for such a query.

**Test.** `sim.TestCursorOverSortedKeyListLocksRowsAtTheirFetch`.
