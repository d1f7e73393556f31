# Index levels, filter parts and bounds

Subject: Partitions and files

## Problem

A tail had an entry for each 2 KiB block, and a filter covered up to 65,536 keys. Both were loaded whole, for each of about six runs. Once
they exceeded the cache, a request took several GETs and goodput collapsed.

## Design

- **The leaf is the page.** A separate index block, as in RocksDB, would add a serial GET of 10 to 30 ms. A page that carries its own index
  adds none, and that index is evicted with it. Blocks that do not compress now share pages too.
- **Small tables stay flat**, because the extra step is a dependent miss of the processor's cache in each run of a scan.
- **A part of a filter follows its pages**, so a miss of both is usually one GET. Parts of 1 KiB made 35 GETs for 2,000 absent keys in one
  table, and parts of 4 KiB fewer than 30.
- **A reference has the index IDs and one pair of routes.** It grew from about 47 to 88 bytes. Bounds per index were not built: they would take
  about 200, in every checkpoint, and the sale's keys are random within a partition, so they would exclude few runs.
- **Samples.** I first took the keys of pages for estimates of sizes. A page of seats stands for 500 KB, and the error for an ingest was 24%.
  A tail with few pages now has up to 64 further keys.

## Results

Two one-core nodes, 164 partitions, 34 MB of narrow rows and metadata after 480,000 requests, and tickets of 1,500 bytes, so no [blobs](blobs.md).
One run each on a busy machine. The effects of leaves, parts and bounds were not separated.

| GETs per request at 3,000/s | Before | Leaves in every table of several pages | Small tables flat (kept) |
|---|---|---|---|
| Cache of 100 MB | 0.02 | 0.03 | 0.02 |
| 28 MB | 0.19 | 0.19 | 0.21 |
| 15 MB | 0.89 | 0.64 | 0.73 |
| 6 MB | 3.7 | 2.2 | 2.4 |
| 2 MB | 7.1 | 4.4 | 5.0 |
| Tails; filters outside them, MB | 5.1; 4.4 | 3.4; 2.8 | 3.5; 2.9 |
| Goodput of 9,000/s with 6 MB | 1,390 | 1,842 | 1,984 |
| Compute µs per request with 100 MB, at 3,000/s; 9,000/s | 201; 127 | 218; 132 | 216; 132 |

The middle column also had parts of 1 KiB and no samples.

I expected more. This model has about 1,000 small tables, whose tails are mostly inline filters and pages, which no index level shrinks.
Its requests are spread over all rows, so a cache of a sixth of them misses anyway. It still collapses at 9,000/s. The remaining
options are fewer runs in quiet partitions, and a larger or second cache.

Warm reads became a little slower. In `BenchmarkAgedSale`, with the three builds sharing one core, short scans took 3 to 6% longer with leaves
everywhere and 0 to 6% with flat small tables. Point reads took about 10% longer in both. Single cases varied by more than that, and the cause was not found.
