# Wide rows exceeded the memory limit of a small node

Found by an independent tester (a model). Partly fixed. A restore of 60 rows of 3.84 MB took 185 to 203 MiB on a node with a limit of 128 MiB, and consecutive `INSERT`
statements took up to 189 MiB.

**Cause.** The restore limited its concurrent transactions by count. In the node, a heap profile showed two more causes. A compaction held one block of each
input run, which is a whole row. Each file writer held up to six copies: in its block, its file, the previous file's upload, a regrown buffer and the cache.

**Fix.**

- A restore keeps at most 6 MiB of entries in flight. Alone, that gave 156 MiB.
- A block above 1 MiB has one entry in every format version, and the table's tail has its key. A compaction loads it only when it needs that key's versions.
- An entry above 1/32 of the cache, and at least 1 MiB, starts a file, waits for the previous upload and is not copied to the cache.

With 60 rows, the peak is now 119 to 124 MiB for inserts, a backup and a restore, with compressible and with random values.

**Rejected.** Merging fewer runs at once: reclamation must merge all runs of a segment.

**Open.** Eight clients that insert such rows at once take 172 MiB (211 before), and consecutive updates of one such row 133 MiB (153 before); one run each. A statement
that computes a wide value is admitted by the size of its request, and holds several copies of the value while it waits for a flush.
A second tester (a model) measured 129 to 133 MiB for 240 consecutive inserts, and 132 to 184 MiB for [a scan](../resource-limits/wide-row-scan-exceeds-memory-limit.md).
`TestWideRowsStayNearMemoryLimit` allows 110% of the limit, so it shows the gain and not the promise.

**Cost.** Such rows are restored, flushed and compacted one at a time, and the first read after a flush fetches them from storage.

**Tests.** `TestWideRowsAreImportedOneAtATime`, `TestCompactionOfWideRowsLoadsOneAtATime`, `TestWideRowsStayNearMemoryLimit`, and
`TestKnownBugConcurrentWideRowsExceedMemoryLimit` for the rest.
