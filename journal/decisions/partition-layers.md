# Layers of a partition: segments, deltas, queues and compaction

Subject: Partitions and files

## Split, merge and concurrent rewrites

A flush or compaction can finish after its partition was split, merged or reopened. With one list of
layers that each have their own bounds, installing the result needs interval arithmetic per layer, and a
wrong join brings deleted rows back. So a partition is a list of *segments*, each a route range with a
plain stack of layers. Installing is "find these consecutive layers in the stack", and neighbours join
only if their stacks are equal. Only this form was built.

A split freezes the memtable and shares it. Sixteen ways with 100,000 unflushed rows take 50 µs.

## Hot rows

Deltas arrive out of commit order. The first plan kept a key's versions in commit order with cached sums.
It was dropped on an estimate: at 60,000 deltas/s and 30 ms of disorder, each late delta invalidates 1,800
sums. Versions stay in the order of application instead. Each delta carries the running sum and the
highest commit so far, and a read walks only until that commit is within its snapshot. Files hold the same
summaries at intervals, and move a long history to a block of its own.

One `Apply` plus one `Get` takes 0.56 µs. It took 0.80 µs before the memtable's arrays doubled instead of
growing by `append`'s 25%.

A late delta can lie above a folded version with a higher commit. A compaction with an earlier horizon
would reorder the two and lose the delta, so it folds at least up to the partition's oldest snapshot. The
model test missed the removal of that rule in 100 runs (it caught five other injected faults); a named
test covers it.

## Queues

Taking the first live rows of an index skips every tombstone at its head, and the tombstones cannot be
dropped while an older run holds their rows. A forward scan now remembers the ranges that it found empty,
and `Apply` cuts its key out of them. Taking and deleting three rows, with 750 tombstones ahead on
average: 123–135 µs without, 4.5–4.8 µs with. Reverse scans and snapshots older than a range's newest
tombstone do not benefit.

## Which runs to merge

Above five runs, the newest are merged, and each older one joins while it is at most a factor times their
sum. Simulated bytes written per byte flushed, new keys only:

| Factor | 256 × 1 MiB | 4,096 × 64 KiB | 65,536 × 4 KiB | 4,096 × 400 B |
|---|---|---|---|---|
| 1 | 5.1 | 23.6 | 286.8 | 25.8 |
| 2 | 5.1 | 10.7 | 60.4 | 10.8 |
| 4 | 7.0 | 11.8 | 20.0 | 11.8 |
| (total / newest)^(1/5) / 2, the first guess | 5.4 | 10.2 | 19.6 | 19.7 |
| (total / newest)^(1/5) / 1.5, chosen | 5.1 | 10.6 | 19.7 | 11.2 |
| The same rule with seven runs | 4.2 | 7.4 | 12.9 | 7.7 |

Seven runs write a third less, but add two seeks to every scan and two references to every descriptor.

With 8,192 partitions that each receive four rows, one interval of applying, flushing and compacting takes
150–185 ms, the in-memory object store included.

## Space

A node cannot see what other nodes use of a file, so after a move the shared files look sparse to both.
Rewriting them at once would add load in the middle of a spike; reclamation waits five minutes.

Not done: nothing starts a compaction because of a dropped index, or of many tombstones. Their space
returns when later writes trigger a compaction of the oldest run.

[tiered-compaction](tiered-compaction.md) has since replaced the rules of the last two sections.
