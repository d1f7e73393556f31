# A conditional FOR UPDATE cursor failed after it had waited for an inserter

Found by an independent tester (a model); a regression of [an earlier fix](delete-of-no-row-conflicts-with-child-inserts.md). A cursor over `WHERE id = 1 AND sold < capacity FOR UPDATE` waits for the inserter of a child,
which then updates that parent. The fetch gets 40001 if any table was created meanwhile. With a list of keys, so does any fetch but the first. PostgreSQL returns the new row.

**Cause.** The row is tested under a weaker lock, which ends while the stronger one waits. If the row changes then, the statement must run again. A cursor cannot do that after it has returned a row, or with a newer catalog.

**Rejected.** Undoing the two steps for cursors. A portal with a row limit runs as a cursor, so ordinary queries of some drivers would again wait for, and deadlock with, the inserters of rows that they reject.

**Fix.** The first read of an accepted row is withdrawn from validation (`kv.Txn.DiscardRead`), and the stronger lock reads and tests the row again. The result then depends only on that second read.
A row that it rejects is validated like any other.

**Cost.** The conditions of an accepted row are evaluated twice. They are never volatile on this path.

**Test.** `sim.TestConditionalCursorTestsRowAgainAfterWaitForInserter`.
