# A transaction's scans returned rows that it had deleted

Found by an independent tester (a model). A transaction deleted 100,000 rows and inserted 50,000 rows of 4 kB under the lower keys. `count(*)` gave 50,000, 51,958 and 53,911 in succession, and `CREATE TABLE AS` committed
the surplus rows. Reads by key, `UPDATE` and the table itself were right. The bug came with blobs, in 0.5.0. Since earlier deletes spill before a large insert, 1,499 deletes were enough.

**Cause.** An empty range says that its keys have no row, not that they have no tombstone. A scan that visits tombstones skipped such ranges too, which was harmless while only such scans read a partition. After the miss of a blob,
the read-ahead runs an ordinary scan, which recorded the tombstones that it passed. A later batch that started among them skipped the rest, so the stored rows beneath showed.

**The same mistake elsewhere.** Logical replication lists the keys of a large transaction with such a scan. With 96 MB of wide rows among the deleted keys and a node of 128 MiB, 0.5.0 sent 62,269 of 98,000 deletes, without an error.
Three attempts with rows that compress well sent all of them, probably because the stream's first pass had cached the blobs for the second. The recent rows of a workspace keep the timestamp of a delete and omit blobs, so the read-ahead cannot falsify them.
No other reader uses empty ranges.

**Fix.** A scan that visits tombstones skips no empty range. Forbidding the ranges in the partition of a `WriteSet`, as first proposed, would have left replication wrong.

**Cost.** None.

**Test.** `lsm.TestScanOfDeletedKeysIgnoresEmptyRanges`. Its first version passed without the fix, because a scan skips a range only where a batch starts. The tester's random transactions, of which one in six had differed from PostgreSQL,
now agree in 251 of 251; 37 others got 54000.
