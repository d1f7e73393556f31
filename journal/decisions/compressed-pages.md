# Compressed pages

Subject: Partitions and files

## Problem

In the full-scale ramp, four cold nodes spent a third of their CPU time on GETs: 0.3 to 0.6 per request, each for one 8 KiB block.
Keys were stored whole, so a seat took 20 bytes and the narrow rows were several times the caches. Tails took 0.56% of wide rows, so they
would not fit at 2 TB, and a cache that shrank by 15% lost half of them at once.

## Options

| Option | Verdict |
|---|---|
| A customer's rows of all indexes in one block | Not built. It saves one GET of an order's two, and a load by `COPY` writes one table at a time, so it needs a rewrite of all data. |
| A common key prefix per block, read in place | Not built: 9 bytes per seat by calculation, which is 2 GB for all |
| Front coding and S2, unpacked on use; pages cached compressed | Chosen. Consecutive keys with equal rows take under one byte each. Reading a row of a packed block takes 8.5 µs (`BenchmarkGetFromPage`). |
| Zstandard | Not tried. A read unpacks under the engine's mutex, so speed matters more than size. |
| A root and leaves for the block index | Not built: a cold read of a wide row would take two GETs. Blocks of at least 8 rows, a shared key prefix and a separate filter take the tail of 4 KB rows from 0.56% to under 0.05%. |

The plan was to halve the GETs. Once narrow rows were small, loading all of them in the background became cheap, and that removed the
rest. What remains is the 2% of requests that read a ticket.

## Results

One sixteenth of the ramp rehearsal: two one-core nodes of 256 MiB, three runs on one load, each from empty caches. Counts are from
`scripts/measure-storage`, on a busy machine whose latencies mean nothing.

    --profile spike --rate 7000 --base-rate 200 --ramp 24s --duration 20s --occupancy 0.15 --rows 6250000 --customers 625000 \
        --ticket-bytes 700 --partitions 512

| Per request, runs 1, 2, 3 | Version 1 | Pages, preloading and tiers |
|---|---|---|
| GETs | 0.219, 0.249, 0.276 | 0.022, 0.024, 0.024 |
| Bytes read | 3,934, 4,235, 4,570 | 177, 282, 322 |
| Bytes written per logical byte | 6.4, 7.7, 10.2 | 3.6, 3.8, 4.3 |
| Versions scanned | 4.0, 4.2, 4.6 | 4.0, 4.2, 4.7 |

Pages and preloading were not measured apart. On a quiet machine, in three alternating runs at 7,000 requests/s on 6 million rows:

| | Before | After |
|---|---|---|
| Server CPU per request, µs | 361, 294, 306 | 198, 215, 235 |
| Worst 5 s p99, ms | 85, 70, 80 | 43, 46, 45 |
| `COPY` of narrow rows, one core, 1,000 rows/s | 525, 695, 603 | 707, 643, 556 |

The costs: a random read of a table that far exceeds the cache transfers 16 KiB instead of 8, and 32 KiB for 4 KB rows. Flushing and
compacting 8,192 partitions of four rows took 513 ms instead of 376 (`BenchmarkTrickle`, one run). The 2 TB figure is a calculation from the tail's size.

## Why each sale was slower than the last

We suspected scans over sold seats. They grow by only 15% in three runs. The causes were the GETs, which grew by 26% because a scan reads a
block of every run, and compaction, whose bytes nearly doubled ([tiered-compaction](tiered-compaction.md)). In a ramp that already exceeds
capacity, each percent of CPU time lengthens the backlog.

Now reads of partitions take about 20% of a node's CPU time in the first run and 22 to 25% in the third. Two changes were tried against that:

| Change | Blocks unpacked per request in run 3 | Kept |
|---|---|---|
| None | 0.47 (0.39 in run 1) | |
| Key prefixes of one and two elements in the filter | 0.45 | Yes. The gain here is small, but an uncached scan of one key prefix over six runs takes 1 GET instead of 6. |
| Also merging the tiers of a partition that has been quiet for five minutes | 0.48, in a fourth run after that pause | No: no visible gain, and the profile's share was unchanged |

## Reads outside the mutex

On separate machines, four two-core nodes then saturated at 50,000 requests/s. Reads of partitions took 22% of the CPU time, nearly all in
misses of the processor's cache and all under the engine's mutex, and the other core spun for another 22%.

Moving the read itself out of the mutex would need a second validation of memtables and locks. Instead the operation first runs the lookup
on immutable views and discards the result, so the real one finds its blocks unpacked and in the core's cache. A prototype of this gave 12 to 16%
more goodput on one two-core node with 20 million rows, 5% if it ran only under contention, and 1 to 6% on small data. The committed version was not timed by itself.

## Fresh nodes

After a scale-out, requests on new nodes waited for shared fetches. A miss could read a region of 256 KB, with no bound but 64 MiB in flight. Regions now
start only while under 1 MiB is in flight, and the prefetch of a move includes all narrow rows. These two were not measured by themselves.
