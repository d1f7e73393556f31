# Cold reads

Subject: Partitions and files

## Problem

A GET costs a node about 100 µs of CPU time, as much as a transaction, and storage about as much again. A run of 554,000
requests on cold data made 163,000 GETs, and a show that became hot saturated its owner with them.

## Changes

| Change | Reason | Effect |
|---|---|---|
| Three misses in 32 consecutive blocks within 250 ms read the rest | A GET costs as much as 100 KB of its contents | 5,000 random reads of a cold 9 MB table take under 200 GETs in place of 1,100 |
| Those reads have a budget: half of the cache at once, all of it in 8 s | Uniform load on a table larger than the cache is dense everywhere, and would evict what it had just read | At most one cache's worth of extra bytes in that test |
| The tails of a node's tables are loaded in the background and exempt from eviction, up to two thirds of the cache | A missing tail adds a round | A cold point read is one GET |
| A read that has met a delta requests the blocks of all older layers together | A counter has deltas in most runs, and each cost a round | 2 rounds in place of 5 |
| GETs in flight are bounded in bytes | Each holds a connection with 52 KB of buffers | See [node-memory](node-memory.md) |

The first three together took that run to 113,000 GETs; they were not measured apart on a cluster.

## At 200 GB

Measured on single partitions of 300 million rows in 8,192 partitions:

| Partition | Data | Tails in memory |
|---|---|---|
| 53,700 seats | 1.7 MB | 89 KB |
| 2,441 customers with orders and payments | 0.7 MB | 19 KB |
| Their 12,205 tickets of 4 KB | 49 MB | 275 KB |

That extrapolates to 1.57 GB of tails, or 392 MB on each of four nodes, where the default memory limit allows 460 MB. If they
do not fit, the smallest stay. The background loads keep 1 MB in flight, about 50 MB/s, so a node that starts with a quarter of
the data has its tails after 8 s. Opening a partition reads nothing and took 0.5 to 1.4 µs with one table. The largest checkpoint
of a node with 2,048 partitions had 265 to 642 KB, on 4 GB of data.

[compressed-pages](compressed-pages.md) has since replaced the blocks and the retention of tails.
