# Reads of a partition without a lock

Subject: Partitions and files

## Problem

Lookups took 30% of a saturated node's time under the engine's mutex ([ramp-rehearsal](ramp-rehearsal.md)). Views were immutable already. The active memtable,
the remembered empty ranges, the scratch memory and two counters were not.

## Options for the memtable

| Option | Verdict |
|---|---|
| A read-write lock per partition | Not built. Every read of a hot partition would write one cache line, and a scan would delay commits. |
| A skip list | Not built. By calculation, a seek among 500,000 rows has twice the cache misses. |
| The old B+ tree, copying a leaf per insert | Not built: about 1 KB of garbage per row |
| A hash table, a doubly linked list, and a copy-on-write B+ tree over every fourth row | Chosen. An outdated tree node is still a valid start for the list, so readers never retry. |

A row's key and first version are now adjacent in one arena. A lookup that finds them follows three pointers; it followed seven.

## Empty ranges

A scan records the tombstones that it has passed, and a row may be applied among them meanwhile. Discarding the result after any concurrent write would
starve a busy queue. So the memtable keeps the rows of its last 32 versions, and the scan checks those under the writer's mutex, if that is free.
Without that check, `TestParallelReadsMatchModel` failed in 0.08 s.

## Cost

`BenchmarkApply`, 32,768 random keys, on a quiet machine: 808, 689 and 584 ns against 429, 467 and 411. An insert walks up to six rows and copies a tree node
for every fourth. `Apply` took 2.8% of saturated nodes in the on-sale, and 5% of a node with the ORM schema.

## Write sets

A large transaction's buffer now uses the same arena and hash table. Eight concurrent loads into a random index spent half of the node's time searching each other's write sets.
A Bloom filter per buffer took that from 6.0 to 4.8 s, and the load from 222,000 to 245,000 rows/s (one run each, on a busy machine). One filter for all buffers would
need one miss instead of 14, and was not built.
