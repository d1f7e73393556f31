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

**Second fix.** Eight clients that inserted such rows at once still took 153 to 169 MiB, and one client up to 135 MiB; see also [a scan](../resource-limits/wide-row-scan-exceeds-memory-limit.md).

- A statement encoded its row before it waited for memory, so each waiter held two copies. It now waits first, for three times the row.
- The collector's target assumed 24 MiB for the executable, of which 40 were resident. It now assumes 32.
- The limit on the live heap, 96 MiB, was above that target. It is now at most 95% of it, which matters below 320 MiB.

One client now takes 119 MiB, and eight take 120 to 132 MiB in eleven runs, and 141 MiB in one. 32 take 156 MiB, and most of their statements are refused for overload.

**Failed attempts.** Waiting before the row was charged to its task let 32 clients start at once: 243 MiB. Admitting tasks only up to a live heap of 56 MiB gained
nothing, and refused up to a quarter of the statements.

Assuming 44 MiB for the executable gave 138 and 139 MiB for 8 and 32 clients. Also letting `repeat` wait for the row's memory before it builds its value gave 113 and 129 MiB, without refusals (one run each).
That was not kept: it still misses the limit, takes a seventh of the heap from every such node, and helps neither another function nor a value that is read from a table.

**Open.** Those peaks include 41 MiB of the executable, which the kernel can reclaim; the tests allow for that. A statement that computes a wide value is admitted by the size of its request, so each waiter still holds one copy (`sql.TestKnownBugWritersOfWideRowsWaitWithUncountedValues`).

**Cost.** Such rows are restored, flushed and compacted one at a time, and the first read after a flush fetches them from storage.

**Tests.** `TestWideRowsAreImportedOneAtATime`, `TestCompactionOfWideRowsLoadsOneAtATime`, `TestWideRowsStayNearMemoryLimit`, and
`TestConcurrentWideRowsStayNearMemoryLimit`.
