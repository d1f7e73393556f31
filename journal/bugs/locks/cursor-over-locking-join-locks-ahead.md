# A cursor over a join locked its first table ahead

Found by an independent tester (a model). One fetch locked all 200 rows. The cursor then returned a row that it had deleted, and after `ROLLBACK TO` rows without a lock.

**Cause.** A cursor locks row by row, but a batched lookup above the lock, such as the lock of the second table, collected a whole batch of input first.

**Fix.** In a cursor, a lookup whose input can lock rows takes one row at a time.

**Cost.** One round trip per row for that lookup.

**Test.** `sim.TestCursorLocksJoinedRowsAtTheirFetch`.
