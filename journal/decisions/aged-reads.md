# Reads of aged data

Subject: Partitions and files

## Problem

Ten sales leave about 55 GB of narrow rows, beside 2.8 GB of cache on four default nodes. [Blobs](blobs.md), [index levels](index-levels.md) and
[probation](cache-eviction.md) had not changed what a request then costs. `scripts/measure-aged-data` models that at 1:250: 210 MB of rows and
11 MB of cache. Its worst window was seven times that of a fresh load.

Counts by index and by operation, from a patched build, showed why:

- A scan of seats took a GET in each of seven runs, because every sale touches every section.
- An insert of a new hold, order or payment needed the filter of each run. Those filters were always in use, so they took 95% of the cache.
- With 0.3 MB left for pages, even the sections missed, and a page was gone before the transaction's next statement. A request waited for 2.7 serial rounds.

## Changes

| Change | Reason |
|---|---|
| A tail lists up to 16 ranges of values for each later key element | In (customer, order) the second element follows time, as runs do, so about 100 resident bytes replace a filter. One minimum and maximum would serve serial IDs, but not IDs from several blocks, such as the benchmark's. |
| Runs are merged once the GETs that a merge would have saved, at 16 KiB each, exceed their bytes | A fixed, tighter tier rule would raise the write amplification of every spike. This one writes nothing while reads hit, and pauses while requests queue. |
| One fetch serves all operations that travel with a prepare | Six cold inserts took 8 rounds, and now 2, tails included |
| A node learns which miss follows which under a common key prefix, and fetches both at once | It needs nothing from the planner, and also serves routines and interactive transactions. A pair is tested again after at most 256 uses. |

The changes were added in turn, so each row includes those above. One run each at 3,000 requests/s on a busy machine: counts are reliable, times are not.

| | GETs per request | Rounds per request | Runs per partition | Compute µs |
|---|---|---|---|---|
| Before | 3.87 | 2.68 | 7.0 | 637 |
| Merges after misses; only their output has ranges | 1.09 | 0.87 | 4.7 | 358 |
| Ranges in all runs, and one fetch per prepare | 0.99 | 0.70 | 5.0 | 347 |
| Learned pairs | 0.75 | 0.60 | 4.7 | 356 |

The last two rows also count a filter as used only when it excludes a key, which was not kept.

| Rejected | GETs per request |
|---|---|
| Filters compete with pages | 1.09 to 1.56 |
| A filter counts as used only when it excludes a key | 0.78 to 0.75 |
| That, and unused filters leave also below two thirds of the cache | 0.74 to 0.71 with two seeds, and the same worst window |

I expected the last to matter, because filters still take two thirds of the cache. But 2 MB more of pages is 1% of the data, and requests are spread over all of it.

## Results

`scripts/measure-aged-data run DIRECTORY 3000 7000` on an idle 32-core machine, three runs of each build in turn. Each build aged its own data. Medians, with ranges:

| | Before | After |
|---|---|---|
| Worst window at 3,000/s, ms: fresh | 74 (65 to 295) | 71 (65 to 73) |
| aged | 491 (456 to 523) | 95 (93 to 97) |
| Worst window at 7,000/s, ms: fresh | 76 (68 to 82) | 92 (68 to 100) |
| aged | goodput 816/s | 129 (121 to 131) |
| GETs per request at 3,000/s: fresh; aged | 0.07; 4.0 | 0.10; 0.70 |
| Server µs per request at 3,000/s: fresh; aged | 418; 1,464 | 399; 646 |

The fresh data set also exceeds the cache a little. Its window at 7,000/s may have become worse; the ranges overlap, and the cause was not looked for.

Collecting the ranges takes 35 to 60 ns per written key. An earlier version took 70, and a `COPY` of 4 million narrow rows 4 to 16% more CPU time than without them.
Warm reads in `BenchmarkAgedSale` did not differ beyond the noise of a busy machine.

## Limits

- The rate is not scaled: per core it is four and nine times that of the full-scale sale on four two-core nodes. No ramp or scale-out was run on aged data.
- An aged request still costs 1.6 to 1.7 times the CPU time, so the first nodes of a spike saturate sooner. At 9,000/s, on a busy machine, the model's did.
- The night lasts 90,000 requests, which stand for two hours. Its merges wrote 130 MB, 33 GB by extrapolation.
- Random keys, such as the payment's idempotency key, still need filters. A counter whose newest page is missing takes a second round for the older ones.

On 5.6 KB tickets, a spike to 12,500/s with an eighth of the rows and partitions of the one that had completed 87%, on four nodes of 128 MiB, completed every request
with 0.02 GETs each (one run, busy machine). Its worst window was 4.9 s, spent waiting for credits and admission at one node after a hot shift, and not for storage.
