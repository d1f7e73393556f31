# A write kept its whole request in memory

Found by an independent tester (a model). A transaction inserted a small row and rolled back 800 kB, 500 times, in a table on another node than its coordinator.
That node reached 397 MiB with a limit of 160 MiB, without an error. 0.5.0 does the same.

**Cause.** The keys and values in the lock table were slices of the request, and only their lengths were counted. The small write was buffered, so it
travelled with the large ones. A rollback or a spill subtracted those, and the remaining write, or the key of a remaining lock, kept them reachable.
A local batch of writes shares one allocation in the same way, and so did the objects of one schema change in the catalog of another node.

**Fix.** A write copies its key and value if its request exceeds 4 KiB, or once its participant counts 32 KiB. A value that is 7/8 of a [large request](local-write-retains-slab-chunk.md) is
not copied, since that would double the peak of a wide row. Catalog objects are always copied. The workload now peaks at 47 MiB.

**Rejected.** A threshold on the request alone: each of very many small writes could keep 4 KiB and count 270 bytes. Copying into the participant's slab: a
remaining row would keep 2 KiB of rolled-back ones. Copying the survivors after a rollback: other transactions share the key of a lock table entry.
Counting the payloads: the workload would get 54000 for rows that it has rolled back.

**Cost.** Decoding and applying one request of rows of 100 bytes, with the start and end of its transaction (one run on a shared machine):

| Rows | Before | After |
|---|---|---|
| 1 | 2 allocations, 3,203 bytes | The same |
| 8 | 3 allocations, 4,101 bytes | The same |
| 500 | 84 allocations, 211 kB, 0.56 ms | 1,087 allocations, 277 kB, 0.71 ms |

The rows of a bulk insert that bypass the lock table get no further copy.

**The message.** "value of 4194304 bytes exceeds the free memory of the node" named the margin of a periodic check as if it were a value. The error now
names no value, and its detail has the live heap, its limit and the bytes that must be free.

**Tests.** `participant.TestWriteDoesNotRetainRolledBackPartOfRequest`, `TestCatalogObjectDoesNotRetainItsRequest` and `TestSmallRequestAndDominantValueAreNotCopied`.
