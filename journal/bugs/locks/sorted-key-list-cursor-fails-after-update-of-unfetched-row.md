# An update of an unfetched row failed a cursor over a sorted list of keys

Found by an independent tester (a model); a regression of [an earlier fix](cursor-over-sorted-key-list-returns-unlocked-rows.md), which no release had. After the first fetch, another session updated a row that was not yet fetched,
and the cursor's transaction got 40001.

**Cause.** The locks below the sort became implicit. A writer could take them, and the read of the whole row then failed its validation.

**Fix.** That part is undone: the locks stay until the transaction ends or rolls back, so the writer waits.

**Rejected.** Reading only the sort keys first. An exclusive read covers all columns, and a snapshot read misses rows that have begun to match.

**Cost.** Such a cursor locked ahead again, until [a read of the latest versions without a lock](cursor-over-sorted-key-list-returns-unlocked-rows.md) replaced those locks.

**Test.** `sim.TestUpdateOfUnfetchedRowDoesNotFailCursorOverSortedKeyList`.
