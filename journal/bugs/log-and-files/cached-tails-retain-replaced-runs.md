# A large transaction left its node without free memory

An independent tester (a model) reported 54000 for large `WITH` statements that violate a foreign key, on a node with 128 MiB. A developer (a model) found this
cause while reproducing that.

**Symptom.** After one `UPDATE` of 100,000 keys with a cascade and an `AFTER` trigger, the idle node kept 65 MB in `lsm.newRun` and `FileReference.CloneVT`,
and collected garbage continuously. That statement and every later large one, valid or not, got 54000. d124d5a does the same.

**Cause.** The cache keeps a pointer to each `table.cachedPointer` that leads to a tail. It points into the slice of a run, and so keeps that slice and its
references reachable, uncounted, until the tail is evicted. A `WriteSet` builds its runs again for each bulk that it adds or merges, and this statement
[wrote thousands of bulks](../constraints-and-triggers/actions-after-bulk-insert-write-file-per-row.md).

**Fix.** `Partition.Ingest` and `WriteSet.ReplaceFiles` remove those pointers for each run that they replace.

**Cost.** An ingest takes the mutex of the cache once for each changed run.

**Test.** `lsm.TestCachedTailsRetainNoReplacedRun`.
It collects twice, because a `sync.Pool` keeps its items for one collection. With the race detector, a replaced run outlived the first in 6% of 40,000 runs, and never the second.
