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
