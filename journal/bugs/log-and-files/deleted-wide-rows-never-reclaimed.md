# Deleted wide rows stayed in storage

Found by an independent tester (a model). After 500 rows of 100 KB among 50,000 were deleted, the partition kept 48 MiB for under 1 MiB of live rows.

**Cause.** The estimate of garbage gave each tombstone the mean row size, and counted no row that a newer run had overwritten.

**Fix.** When a flush writes a tombstone, or a row above a run with wide entries, it looks up the hidden row in the cache, or else its block's size in the tail. From 1 KiB that size goes into the table's statistics.

**Rejected.** Giving each tombstone the largest entry size would rewrite a partition with one huge row after every few deletes.

**Cost.** A lookup without I/O for each flushed tombstone. A hidden row of under 40 KiB that has left the cache still counts with the mean size.

**Test.** `TestFewWideRowsAmongNarrowOnesAreReclaimed`.
