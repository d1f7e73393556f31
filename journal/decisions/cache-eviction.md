# Cache eviction and warming

Subject: Partitions and files

## Problem

Pages of narrow rows, wide rows and scans shared one CLOCK list, in which a preloaded page has no uses. One scan of the tickets
therefore evicted the rows of the next sale, and the background load ran only once per table. Every benchmark had started from a
fresh load; `--earlier-sales` and `--night` now age the database first.

## Method

The on-sale with tickets of 1,500 bytes after four earlier sales, on one restarted one-core node with a cache size patched in. The small
data set has 20,000 customers, 16 partitions and 3.8 MB of narrow rows in the cache, and runs 200 requests/s (100 after the scan). The large one has ten times
each. A figure is one run of 5 to 8 s on a busy machine: GETs are reliable, CPU time varies by about 10%.

## Changes

| Change | Case | GETs per request, small; large | Compute µs per request, large |
|---|---|---|---|
| A probation class for wide rows and long scans | After a scan of the tickets; the cache is 8 and 80 MB | 0.221; 0.206 to 0.028; 0.023 | 279 to 257 |
| The same | Everything fits | 0.025; 0.023 to 0.023; 0.023 | 179 to 162 |
| The same | The cache is 1.2 and 12 MB | 1.08; 0.82 to 1.12; 0.95 | 275 to 308 |
| While misses are frequent, wide rows get 1/64 of the cache | The same | to 1.02; 0.91 | to 279 |
| and unpacked blocks an eighth of their share | The same | to 1.00; 0.81 | to 264 |
| All three | The cache is 0.5 and 5 MB | 3.55; 2.62 to 3.57; 2.81 | 411 to 447 |

Ticket reads alone cause 0.02. The first guess was that a fixed eighth for probation costs nothing; the third row shows that it does.
The loss in the last row is unexplained.

A wide row leaves probation after three uses. One scan uses a block that often, so its blocks leave only through a table of recently
evicted addresses, as in 2Q. A table that fits in the cache thus replaces unused rows on its second scan, and a larger one never does.
A scan with a limit, or in reverse, does not read ahead and is not recognized: its narrow pages still compete with the others.

A long scan was first defined as one that fills an eighth of its read-ahead window. That window shrinks while many GETs are in flight,
so a thrashing node could have taken every short range read for a scan. The rule is now 128 KiB of remaining pages.

| Rejected | GETs per request with 1.2 and 12 MB | With 0.5 and 5 MB |
|---|---|---|
| Filters compete with pages | 1.10; 0.86 | 3.88; 3.11 |
| No reads of whole regions while misses are frequent | 1.03; 0.78 | 3.53; 2.85 |

## Warming

`WarmCache` counts references per table, and visits only the descriptors that have changed. With 2,500 and 25,000 unchanged partitions
a pass takes 0.14 and 1.8 ms in place of 4.4 and 107 ms (`BenchmarkUnchangedPartitions`). The counts also show which tables the node has
lost. Their pages used to fill the cache and stop the background load. A whole pass runs only if something was evicted or did not
fit, and a sixteenth of the cache is free again.

Background GETs have a memory window of their own. They shared one FIFO semaphore with misses, which they could fill on a small node.

A move's budget was 256 KiB per range, tails first. It is now 16 MiB per batch (8 MiB from an overloaded source), ordered by use over
the whole batch, with filters, and unused tails last. **Its gain is not measured.** A comparison with 30 million rows, 5.6 GB of tickets and
nodes of 512 MiB failed twice over: the node count was left pinned at four, and the new build's runs did not start. Their error
was not kept; two data sets may have filled the disk, and a sixth of that data loads and runs. The old build's three runs did show that with
blobs this data set no longer misses: 0.015 to 0.026 GETs per request, and 83 to 119 µs of compute, up to the saturation of four nodes.
