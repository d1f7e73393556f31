# Compaction scheduling

Subject: Partitions and files

## Problem

A node ran one compaction at a time, ranked by run count. After a load of 6 GB, the mean runs per partition rose from 6.8 to 15.7 in a
minute of the sale, and the hold p99 was 193 to 269 ms. With large jobs skipped it was 96 ms (one run each, busy machine).

## Decision

Jobs that write up to 4 MiB run beside one large compaction, also on the newer runs of the same partition. Both kinds are ranked by runs
removed per byte, times the depth of the segment. `Install` already tolerated any change since the plan, so the record of the large
compaction's inputs only avoids wasted work. Each compaction is paced by itself, so two can take a third of a core, or a tenth under overload.
The load above was not repeated, because [blobs](blobs.md) removed its large jobs; the gain on large runs of narrow rows is not measured.

A view remembers that it has nothing to merge. With 2,500 and 25,000 unchanged partitions of three runs, a plan takes 0.06 and 0.8 ms in place of
0.11 and 1.5 ms (`BenchmarkUnchangedPartitions`, busy machine). The search for garbage must visit every table, so after a pass that finds nothing it
waits 0.5 ms per table, and at least 5 s.

| Not built | Reason |
|---|---|
| Incremental checkpoints | A chain of checkpoints changes recovery, collection and branches, and needs the model first. Checkpoints took 9% of a node's 0.36 cores at 24,576 partitions. |
| Joining disjoint tables without a rewrite | Key bounds let reads skip such runs, and a rewrite no longer copies blobs |
| Merging sooner where reads are frequent | The one experiment gained 8 to 21% on the ORM workload, but its scans opened as many runs as before, so the cause is unknown |

## Rules and thresholds of 0.5.0

Sizes are those before compression. The first three conditions count at most 1 MiB of a run's blobs.

| Condition | Rewritten |
|---|---|
| Four or more consecutive runs, of which none has more than 40% of their bytes | Those runs |
| While the cache is full: the GETs that a merge of consecutive runs would have saved, at 16 KiB each, exceed their bytes | Those runs, if no other job is due and no request queues |
| More than 16 runs | The four consecutive runs with the fewest bytes |
| A dropped or truncated index takes a quarter of a run | That run. Its bulk tables are removed without a rewrite. |
| Deleted rows and superseded versions take a quarter of the runs that hold their index | Those runs |
| The node has used less than a quarter of a file for five minutes | Its tables or blobs in that file |
| A quarter of the bytes between a table's first and last blob in a file are dead | That table and those blobs |
| A table with blobs has had keys outside its segment for five minutes | That table |
| Neighbouring segments of up to 16 MiB, when one needs a merge or after five minutes | All their runs, as one segment |

A rewrite also copies the blobs of a file in which its tables have less than 1 MiB each, and all blobs when it unites segments.
The last six conditions are checked every 5 s, or every 0.5 ms per table if that is longer. Jobs of up to 4 MiB run beside at most one compaction of larger ones.
Runs are not merged while the versions of one key that an open
snapshot needs would exceed 16 MiB.

### Cache

| Class | Share when the cache is full | Loaded |
|---|---|---|
| Tails and filters | Up to two thirds; up to 95% while they are in use | Tails in the background, smallest first; a filter with its narrow rows, or after a read of an absent key |
| Unpacked blocks | A quarter of the rest | When they are read often. Other reads decode only the entries that they need. |
| Blobs, rows from 1 KiB, and pages of long scans | Up to an eighth, for a few seconds | On demand. They count as pages once they are read repeatedly. |
| Pages | The remainder | On demand. Indexes with entries of up to 256 bytes also load in the background while there is room. |

While pages miss often, unpacked blocks and wide rows get an eighth of those shares. With `--disk-cache`, evicted tails, filters and pages go to a local file.
