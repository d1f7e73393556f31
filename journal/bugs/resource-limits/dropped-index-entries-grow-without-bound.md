# Every dropped index stayed in the catalog and in memory

Found by an independent tester (a model). After 6,000 `TRUNCATE` statements on a table with 100 indexes, a new node of the empty cluster took 85 MiB instead of 9.

**Cause.** Each drop stored an entry that tells compaction to discard the index. Nothing deleted it, and every node kept all in a map that it copied twice a second.

**Fix.** Index IDs are consecutive, so adjacent entries are merged into a range, and there are about as many as live indexes. In memory, ranges with different commit timestamps are merged only below the retention horizon. In storage, the drop of every 64th ID merges them in its own transaction,
by up to 2,048 writes beyond its own, so the entries of earlier releases shrink with later drops. A starting node merges them as it reads.
The change timestamps of dropped objects, such as temporary tables, also grew for the life of a node. They are forgotten below the oldest open transaction, and a forgotten one counts as changed at that time.

**Rejected.** Deleting an entry needs proof that no file of any node, branch or history holds the index. Treating every ID outside the catalog as dropped would discard the rows of an import or an open index build.

**Cost.** One drop in 64 scans the entries. The stored entry can have a value, which 0.5.0 would ignore.

**Test.** `sim.TestDroppedIndexesShareCatalogEntries`, `catalog.TestDropTimesSurviveMergesAboveHorizon`, `catalog.TestForgottenChangesStillFailEarlierStamps`.
