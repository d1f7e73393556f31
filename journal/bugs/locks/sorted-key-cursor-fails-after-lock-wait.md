# A cursor over a sorted list of keys got 40001 after a change of a tested column

Found by an independent tester (a model); a regression of [an earlier fix](cursor-over-sorted-key-list-returns-unlocked-rows.md), which no release had. Such cursors had 197 conflicts in 1,442 transactions.

**Cause.** The read before the sort tested the conditions, so their columns were validated.

**Fix.** It reads only the sort keys. Each fetch locks and tests its row, as a cursor without a sort does.

**Limit.** A computed sort key could fail for a rejected row, as in `WHERE x > 0 ORDER BY 1 / x`. There the first read keeps the conditions, and a change of their columns conflicts like one of the sort key.

**Cost.** A fetch also waits for the holder of a row that it then rejects, unless the owner can test the conditions.

**Test.** `sim.TestCursorOverSortedKeyListTestsRowAtItsFetch`, `sim.TestCursorOverSortedKeyListComputesNoSortKeyOfRejectedRow`.
