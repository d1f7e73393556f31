# Wide rows as blobs

Subject: Partitions and files

## Problem

Ticket documents are 99% of the benchmark's bytes, and 2% of its requests read one. They lay in the tree, so every merge of narrow rows
rewrote them, `count(*)` and index builds read them, and the tails had an entry for each 40 KB: 1.8 GB at 2 TB.

## Design

The whole row goes into a file of blobs. Its record keeps the narrow fields and a pointer with the mask of the wide columns. A read
already names its columns, for conflicts, so the engine decides alone whether it needs the blob.

| Choice | Alternative (reasoned, not built) | Why |
|---|---|---|
| The blob repeats the narrow fields | Only wide fields, or a blob per field | A full read returns the cached blob without a copy, and takes one GET. A row with two documents always loads both. |
| The pointer is the row's last field | A field of `Version` | `row.AppendSum` carries it through deltas, so a counter beside a document never loads it, and `Version` keeps its size. |
| Separate files, uploaded beside the tables' | Blobs between pages | Pages stay contiguous for range GETs, and a dead table does not wait for its blobs. It costs a second PUT per flush with wide rows. |
| Each reference lists its blob files | A list per partition, with counts | Split, merge, handoff, bulk commit and collection needed no change beyond `Descriptor.ListFiles`. |
| Extents below 1 MiB are copied | Never copy live blobs | A flush of one document for each of 2,000 partitions would add an extent per document to every checkpoint, for good. Scattered writes are still rewritten about three times. |

Reclamation has no reference counts, because the other users of a file can be on other nodes. A table knows only its live bytes in a file
and their span. Holes in the span are dead for certain, and are removed at once. A dead prefix looks like a sibling's share, and falls under
the rule for sparse files, so it can take up to three quarters of a file. A table that two children of a split share is first rewritten
without copying large extents, which makes its list exact.

A job that unites segments copies all blobs. Its output can be installed in one segment after another has moved away and its files have
been collected, and would then name a deleted file.

`CREATE INDEX` must still lock whole rows. Narrowing its column mask would have let updates of other columns pass, so
`ReadOptions.UnusedColumns` separates what is locked from what is loaded.

## Results

`spate dev` on a busy machine, one run each. Counts are reliable and times are not. Bytes are those of sorted files, without the log.

| 1 GB of tickets | Before | After |
|---|---|---|
| Bytes written per byte: 6,700-byte rows, default batches | 1.69 | 1.00 |
| The same: 40,000-byte rows, bulk commits | 2.17 | 1.03 |
| `count(*)`: MB read; time | 960; 4.6 s | below 1; 0.1 s |
| `CREATE INDEX` on key columns | 5.0 s | 0.2 s |
| `CREATE INDEX CONCURRENTLY` | over 12 s | 1.1 s |
| Memory of tails (0.1 GB; 1 GB) | 81 KB; 846 KB | 19 KB; 24 KB |
| GETs per request with 1.3 MB of cache, the ratio of four default nodes to 2 TB, at 300/s; 3,000/s | 0.26; 0.17 | 0.05; 0.06 |
| Median ticket read there, at 3,000/s | 36 ms | 42 ms |

The last three rows include the [index levels](index-levels.md). The last is the cost: a ticket whose record is not cached takes two serial GETs.
Records take about 20 bytes, 1 GB at 2 TB by extrapolation, and are loaded in advance only after all narrow rows.

Default batches also write each byte to the log. An `UPDATE` of a narrow column still reads and writes the document, because a write is a whole row.

## Testing

With the threshold at 3 bytes for every test of `internal/sim`, no result changed. Three tests of warming failed: a move does not
carry hot blobs, so each misses once at the new owner.
