# Tiered compaction, garbage and old snapshots

Subject: Partitions and files

## Problem

At the full-scale peak, nodes wrote 15 bytes per logical byte, and more each minute. A segment had at most five runs and only the newest
could merge. A load leaves tiny runs below a large one, which took up to four of the five positions, so each flush rewrote everything since the load.
The simulation in [partition-layers](partition-layers.md) had started from an empty stack and missed that.

## Tiers

Any four or more consecutive runs merge if none has over 40% of their bytes. The on-sale at 3,125 requests/s on 64 partitions has the
full-scale rate per partition. It was loaded on one node and run on three, and the checker passed each time.

| Bytes written per logical byte, by minute | 1 | 2 | 3 | 4 | Mean |
|---|---|---|---|---|---|
| Five runs | 7.1 | 8.5 | 9.5 | 10.2 | 8.9 |
| Tiers | 5.6 | 7.1 | 7.2 | 9.1 | 7.3 |
| Tiers and [compressed pages](compressed-pages.md) | 3.7 | 4.4 | 4.5 | 5.1 | 4.4 |

The last run was sized for ten minutes and went on: 4.5, 4.6, 4.7, 5.4, 4.8 and 6.5, a mean of 4.8. The log is 2.2 of each figure.

Tiers alone gained far less than the factor of 5.4 in compaction bytes that a first prototype had shown. This load did not reproduce the
worst stack (8.9 against 15), and we did not find out why. The price of tiers is more runs for a scan to visit.

## Sparse files

Reclaiming a sparse file rewrote every run above it: 48 MB of tickets to free 0.5 MB. A job now takes any consecutive runs, or some tables of
one. The model test draws such jobs at random. A file that a split has divided among more than four nodes still looks sparse to each, and is rewritten once.

## Garbage

Only a flush could start a compaction, so 299 MiB stayed 15 minutes after `DROP TABLE`, `TRUNCATE` and `DELETE`. Tails now count keys, tombstones and bytes per index.
In the descriptor those counts would have doubled each checkpoint. The same script leaves 5 KiB in the partitions after a minute.

`max(id)` after deleting the highest 2 million of 3 million rows took 8 s for good. It took 3 s in the first 11 s, and 0.1 ms a minute later. Reverse
scans now also remember empty ranges, for tombstones that are too few to compact.

Planning reads tails, so it left the engine's mutex. Views are immutable, which made that free.

## Old snapshots

One idle transaction beside a hot 4 KB row took a node of 256 MiB to 1.7 GB, because a compaction held all versions of a key.

| Option | Verdict |
|---|---|
| Stream the versions into chained history blocks | Not built. Summaries of deltas need a second pass, and each tier would copy versions that it cannot fold. |
| Leave such runs apart until the horizon passes them | Chosen. A fold then stops at the first put, and reads no history. Until then the partition gains a run per 16 MiB of history. |
| End snapshots by age | A long report or backup would fail |
| End a snapshot that is idle while a node flushes its memory limit in superseded versions | Chosen, to bound those runs |

That workload now peaks at 233 MiB, at 3,200 updates/s.

The test of a running reader took 38 s instead of 1.5 s. That exposed a second fault: a read at an old snapshot loaded and pinned every newer history
block. The record that points to one now holds its lowest proposal.
