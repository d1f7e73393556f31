# Sorted files: an own format instead of Pebble's sstable

Subject: Partitions and files

## Problem

A transaction makes about ten reads within a budget of 60 µs for the whole system, under one node-wide
mutex. A read must therefore cost well under a microsecond, and must report a missing block instead of
waiting for it. The first plan proposed Pebble's `sstable`. An earlier trial had measured 1 to 4 µs per warm
hit per file, and its reader has no non-blocking mode. The own format was written on that evidence and
compared afterwards.

## Comparison

Five cached runs, each a quarter of the one below it, 8 KiB blocks, 12 filter bits per key, no
compression, random keys. The own format also searches a memtable and resolves versions; the Pebble
benchmark does neither. It creates one point iterator per file and lookup; reusing iterators was not tried.
Shared 32-core AMD EPYC VM, where runs differ by up to a factor of two. Ranges over all runs (two for Pebble):

| Warm `Get`, µs | Own format | Pebble v7 (columnar) | Pebble v4 (rows) |
|---|---|---|---|
| 5,000 rows, present | 0.34–0.59 | 2.3–2.5 | 3.4–3.6 |
| 200,000 rows, present | 0.8–2.3 | 3.7–4.9 | 5.0–6.5 |
| Absent | 0.16–0.24 | 1.5–2.3 | 2.0–2.4 |

The Pebble benchmark is `sstable_test.go` in commit a25c7ea (`go test -tags sstable -bench Sstable`).
The goal of 0.5 µs is about met while the rows fit the processor's cache, and missed beyond it.

## Choices

- Keys are stored whole, so a scan returns them without a copy. This costs space; prefix compression and
  block compression were not measured.
- A table's handle and its tail hold atomic pointers to cached blocks, which eviction clears. A hit needs
  no map lookup and no lock. General cache libraries cannot offer that, so the CLOCK cache is our own.
- Binary search within a block took about seven cache misses. One hash byte per entry, searched with
  `bytes.IndexByte`, took the median `Get` from 579 to 472 ns at 5,000 rows and from 2,666 to 2,021 ns at
  200,000 (five alternating runs).
- The index holds each block's highest commit, so validation loads no block that is older than the reader.

## Other figures

`go test -run '^$' -bench . ./internal/engine/lsm`, same machine:

| Operation | Cost |
|---|---|
| Scan of five rows through six layers: 5,000 / 200,000 rows | 2.0–2.7 µs / 6.7–8.3 µs; six seeks dominate |
| Long scan | 100–230 ns per row |
| `HasChanged`, no recent layer | 26–31 ns |
| `Apply` of a new random key, 32,000 per memtable | about 1 µs |
| Compaction | 215 MB/s of input |
| `WriteBulk`, 80-byte rows | 2.7 million rows/s |

Not tried: a sorted order of the scan's cursors. Finding the least key is about a third of a long scan.
