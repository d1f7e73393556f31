# Cheap reads of cold, aged rows

Subject: Partitions and files

## Problem

A request unpacked 0.45 blocks. Each took 4 KiB of new memory, about 200 hashes and the cache's mutex twice, and most were evicted before their next use.

`BenchmarkAgedSale` has 12 million seats in 1,024 partitions after 110 flushes, which leaves 5.7 runs each. The machines have no hardware counters, so misses were counted
from the code. A point read had about 19 dependent ones. The floor for this layout is about 10: state, layers, tables, tails, filters, index, page and entries. At
0.22 µs each ([huge-pages](huge-pages.md)), that is 2.2 µs.

## Reading packed blocks in place

A read now decompresses the block into scratch memory and skips the lower keys without assembling them. Each core sums the cost of such reads, and the read that passes
a threshold unpacks its block. Hot blocks are thus cached soon, without a counter per block. The filters of all runs are tested in one pass.

Three runs on a quiet machine, in µs; "before" also has the old memtable:

| | Before | After | Blocks unpacked | Bytes allocated |
|---|---|---|---|---|
| One seat | 8.5, 9.0, 10.6 | 3.2, 3.7, 3.6 | 0.75 to 0.02 | 3,170 to 95 |
| Claim of three | 18.5, 16.2, 19.3 | 10.7, 8.2, 11.3 | 1.08 to 0.08 | 4,510 to 450 |
| Map of 100 | 23.6, 25.0, 23.6 | 20.9, 15.0, 18.9 | 1.23 to 0.17 | 5,120 to 2,140 |
| One hold, of few enough to stay unpacked | 1.3, 1.3, 2.0 | 2.0, 1.5, 1.7 | 0.02 | 67 to 79 |
| Absent key | 0.7, 0.7, 0.8 | 0.6, 0.5, 0.9 | 0 | 0 |

`BenchmarkCompact`, with its pauses, went from 24, 33 and 37 MB/s to 41, 50 and 56. A `DELETE` of a range then spent 9% of its time decompressing the same blocks
again, so a point read now continues from the last four positions. That fix was not timed.

## Counters

A section's counter had a delta in most runs, and half of all requests read one. A cache of 4,096 sums per view helped only hot rows. A flush now stores the row with its
deltas, and that cache is gone. On a busy machine, one run each: a cold counter takes 4.0 µs instead of 10.3, and a hot one 0.36 instead of 0.07. While a snapshot is older
than the previous flush, a counter's deltas stay apart as before.

## Smaller steps

The builds ran at the same time on one core of a busy machine, which inflates all figures alike. CPU time in µs, one run:

| | Counter | Seat | Hold | Absent | Claim | Map |
|---|---|---|---|---|---|---|
| Prefetching by ordinary loads | 4.5 | 6.9 | 6.1 | 2.5 | 19.4 | 26.0 |
| By the processor's instruction, and for all cursors of a scan in stages | 3.8 | 6.8 | 6.1 | 2.1 | 19.1 | 33.8 |
| Also blocks of 2 KiB instead of 4 | 3.5 | 5.6 | 5.4 | 2.1 | 15.2 | 26.7 |

We expected 40% from the stages. With a core each, the first two builds took 18.2 and 12.0 µs for a claim and 28.1 and 24.4 for a map, so their gain is uncertain. Smaller blocks
cost 3.5% more bytes written and 11% more memory for tails. Prefetching by loads, against none, showed no clear gain for point reads and 10 to 35% for scans.

| Also tried in that way | Result | Kept |
|---|---|---|
| Abbreviated key bounds in each table, and a tail's filter in one cache line with its use count | 2 to 16% less | Yes |
| Unpacking an eighth as often | No gain | No |
| Merging three runs instead of four | 4.8 runs instead of 5.6 and about 5% less, for 15% more bytes written | No |

## On a node

One saturated two-core node with 12.7 million rows in 1,024 partitions and small pages, on a quiet machine: 28,700, 25,500 and 26,300 requests/s, against 28,500, 24,700 and 24,200
at the same time without this entry's changes. We had expected 15%, not 1 to 9. With skewed shows, the old cache probably kept most blocks unpacked.

Lookups still take 22 to 26% of that node. A request makes 3.8 point reads and 0.5 scans, in 6.7 runs; a scan merges 4.7 layers; 1.8 blocks of 1.6 KB are decompressed.
A quarter of that time is the filters, and no other step exceeds a sixth. Fewer runs, or overlapping the misses of several requests, would be the next step.

Write amplification in the ten-minute run of [tiered-compaction](tiered-compaction.md) is 4.1, and 5.4 in the worst minute. Files are 2.8 of that, up from 2.6; the log has shrunk.

## When the cache is too small

GETs per point read of aged rows, by the cache's size as a share of the files. In memory, their tails take half that size.

| | 200% | 100% | 70% | 50% | 35% | 25% | 12% |
|---|---|---|---|---|---|---|---|
| Tails get two thirds of the cache | 0 | 0.16 | 0.53 | 1.10 | 2.5 | 3.6 | 5.0 |
| Those in use get 95% (kept) | 0 | 0.16 | 0.52 | 0.66 | 1.3 | 2.7 | 4.6 |

Smaller blocks and a larger tail structure had raised the figure at 50% from 0.64, and its test was first moved to 70%. That was wrong, and it is back.

Once tails are evicted, a read takes a GET for each run. An aged partition has 15 KB of them, so a default node reaches that point at about 40,000 partitions.

One node with 12.7 million rows in 1,024 partitions, at 4,000 requests/s and with the old shares; the whole cluster shared two cores:

| Memory limit | Cache per row | GETs per request | |
|---|---|---|---|
| 384 MiB | 9 bytes, as for 300 million rows on four default nodes | 0.03 | All completed |
| 192 MiB | 4 bytes | 1.1, rising to 3.9 | 75% completed |

At 2,500 requests/s on three cores, the smaller node completed all with a steady 1.5 GETs each, and its cache kept its size. So the likely cause of the rise is that
the GETs saturated the cores, and waiting requests took memory from the cache. This was not fixed.
