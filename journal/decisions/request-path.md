# CPU time of a request on a compute node: third round

Subject: CPU time

## Problem

At 400,000 requests/s a request cost 180 to 190 µs over all roles, 112 of them on compute nodes. The roofline of a node is about 18 µs. A node allocated 7 to 8 KB
in 35 objects per request.

| Share of a node at that peak (13 profiles on separate machines) | % |
|---|---|
| Transactions and locks | 22 |
| Reads of partitions | 17 |
| Sockets, TLS and message codecs | 13 |
| SQL and PL/pgSQL | 12 |
| Session and admission | 10 |
| Allocation and collection | 8 |
| Go's scheduler; spinning | 5; 3 |
| Log and S3 client; flushes and compactions; memtable writes | 5; 4; 2 |

No function has over 2%, apart from system calls. In a local profile, 43% of the samples follow a load and 16% a store or an atomic instruction. The code that runs
covers 7,600 cache lines in 725 pages. So a removed instruction gains nothing, and a cache miss that is only moved gains nothing either.

## Method

All local figures are from a busy 32-core virtual machine without hardware counters. Two clusters side by side differed by 5% for the same build. So each comparison is one
cluster whose two-core nodes run different builds, with equal shares of a uniform stress mix at 9,000 to 14,000 requests/s each. Equal builds then differ by 2%. Smaller
gains come from the profile of the part that changed. `TestMeasureRequestAllocations` in `internal/sim` counts each request's allocations by site.

## What was kept

| Change | Gain by itself |
|---|---|
| `MADV_COLLAPSE` on the executable's code, in every server process | 4.7% of a node, in one run of 45 s. It costs 4 MB of shared resident memory, so nodes below 512 MiB omit it. |
| Each processor remembers 16 rows that it has read in one partition, until that changes. A hold reads its section and its seats three times each. | Reads of partitions: 15.5 to 14.2 µs. The node's total was unchanged within the noise. It replaces the participant's own list of early reads. |
| Operations of other nodes are decoded into pooled memory, and buffered ones are pooled at the coordinator | 8.5 KB per spanning payment |
| A link reuses the state and the reply buffer of one-request transactions | 0.9 KB per request, and **no time**: the allocator lost 1.2 µs together with the row above, and the session gained 0.8 |
| Short byte slices come from shared chunks; the directory of partitions holds their bounds | Together 1.7% of a node, within the noise |
| Prefetching a request's session state at each of its three stages | Session: 21.8 to 19.9% of a node with one hot row, and 0.5 more for the prefetches |
| A view inherits the index of its ranges. At 25 moves/s a third of all searches had found none. | 0.5% of a node on separate machines by the profile; not timed |
| A slow statement is searched for literals only if it names a password | 2% of a node whose every request is slow, by the profile; not timed |
| A proxy's poll interval grows from 1 to 3 ms with the number of nodes. At the peak it had sent 0.45 packets per request. | 10 nodes at 800 requests/s each, two pairs of runs: nodes 196 and 176 to 186 and 170 µs, proxy 32 and 30 to 30 and 29 µs, with the prefetching. The p50 changed by about 1 ms. |

All but the last row: 90.4 to 83.0 µs per request in one run of 40 s, and 109.7 to 101.2 on two pairs of nodes in another. That is 8% on this Xeon. Two saturated one-core nodes
completed 34,700 requests/s instead of 30,500 there, in one run of 10 s side by side.

| Allocations on the nodes, in the simulator | Hold | Availability | Seat map | Spanning payment |
|---|---|---|---|---|
| Before: objects; KB | 39; 5.1 | 8.8; 1.9 | 11; 2.4 | 84; 22.4 |
| After | 30; 4.1 | 4.8; 0.8 | 6.9; 1.3 | 58; 12.1 |

### On a quiet machine

The gain did not appear on 32 idle AMD EPYC cores. The builds ran in turn, and `99b86f23` has many other changes. CPU time is that of all roles; the on-sales were not checked.

    scripts/run-benchmark spate --max-nodes 4 --node-cores 2 --memory-limit 2GiB -- onsale --partitions 1024 --rows 10000000 --hot-share 0 --show-skew 0.8 \
      --duration 12s --steps load,run FLAGS
    scripts/run-benchmark spate --max-nodes 4 --node-cores 2 --memory-limit 2GiB --controller-flag=--balance=false -- hotrow --duration 5s --connections 6000 FLAGS

| | `05bd33bc` | `99b86f23` |
|---|---|---|
| On-sale with `--rate 50000`: µs per request | 161, 149, 146 | 158, 147, 149 |
| With `--closed-loop --rate 160000 --connections 10000`: thousands per second | 86, 86, 90 | 89, 85, 85 |
| Its µs per request | 138, 134, 126 | 140, 154, 151 |
| Its longest request, s | 0.9, 2.2, 1.9 | 7.5, 2.9, 8.0 |
| Hot row, thousands per second | 90, 84, 98 | 97, 85, 85 |
| `--span` | 37, 39, 46 | 42, 44, 42 |
| `--exact` | 52, 48, 82 | 67, 74, 67 |
| `--span --exact` | 16, 16, 20 | 25, 28, 29 |

The saturated on-sale is worse, and the cause was not isolated. The generator's CPU time rose too, which would fit retries after refusals.

`7c71980f`, which added early refusal, then ran in turn with its parent for 30 s on uniform shows, 256 partitions and the default rows. They took 139, 121 and 128 µs against 127, 123 and 125, and no request took over 0.4 s.
That load had no refusal, so it does not test the guess. The skewed load later [confirmed it](early-refusal.md).

### On separate machines

One run before and one after these changes, on different hosts and with other changes too; 60 s at the peak, per request:

| | Node CPU, µs | Its allocations; KB | Proxy CPU, µs | Its packets to nodes |
|---|---|---|---|---|
| Before | 110 | 33; 8.2 | 38 | 0.47 |
| After | 113 | 24; 5.4 | 38 | 0.32 |

So the counts fell and **the time did not**. Allocation and collection went from 7.7 to 4.4% of a node, and SQL, which these changes do not touch, from 12 to 15%.
Whether the hosts were slower was not isolated.

### Against PostgreSQL

The uniform stress mix in a closed loop, in turn on the busy machine: PostgreSQL 18 with 16 clients took 267 and 211 µs per request, and two one-core nodes with all other
roles 91 and 100 µs. That is 3.0 and 2.1 times the transactions per CPU-second.

## One row under an exclusive lock

With `hotrow --exact --span`, a two-core node completed no more than a one-core node, for twice the CPU time. A request spun twice for the lock, and each step of the holder under
the central mutex ended one spin. It then slept, its core started the next request, and so the admission queue became thousands of lock waiters. Behind 16 of them nobody spun at all.
A request now spins up to 16 times behind any queue, and stops after 4 spins without a change in the shard.

| Thousands per second, with the p99 in ms; two runs in turn on the busy machine | `--exact --span` | `--exact` |
|---|---|---|
| Before | 24 (605), 25 (564) | 75 (83), 73 (94) |
| One core | 28 (286), 26 (369) | 61 (110), 58 (108) |
| 16 spins behind any queue | 35 (200), 34 (240) | 72 (93), 70 (106) |
| Before, under more load from other processes | 26 (573), 19 (710) | 57 (169), 52 (270) |
| With the limit of 4 (kept), at that time | 29 (213), 28 (244) | 57 (139), 73 (97) |

Seven contended scripts of `benchmarks/contention` changed by −3 to +6% in runs of 4 s. The cost is up to 40 µs for a request whose lock's holder waits for storage or another node.

## What failed

| Attempt | Result |
|---|---|
| Profile-guided optimization, alone and with `GOAMD64=v3` | +0.6% and −0.2%, for 5 CPU-minutes per build |
| `GOGC=1500` | −1.7% |
| Huge pages for the executable's constants too | 0.8% more, within the noise. An idle node grew from 46 to 58 MiB. |
| Copying both to anonymous huge pages, which older kernels allow | 3.2 to 4.8% in three runs. The memory is private to each process, and `perf` loses its symbols. |
| Pinning a node to two cores | −3 to −4%. A node does not know which cores are its own. |
| Staging the index, filter and page misses of all large runs before a lookup | Alternating in one process: a seat 4.3 to 4.4 µs, an absent key 1.3 to 1.8, a claim 13.1 to 13.0 |
| Prefetching a leaf's offsets and pointers too | No gain |

## Wrong guesses

- Allocation was expected to be worth 10%. Reused memory that waited for the log, or was last written by the other core, misses the cache as new memory does. What remains is
  that collections are rarer.
- Huge pages for code first showed no gain. The linker's output was already mapped with them, through the file system's large folios; a copy of it was not.

## Not built

| Option | Estimate |
|---|---|
| Holding an outcome for 25 ms, so that it shares a packet with the next prepare | 2% of a node. A client's read of its new order would wait for it. |
| One writer goroutine for all connections | 2% of a node. A slow peer must not block it, which needs a buffer below TLS. |
| Reusing the `Txn` of a transaction that others have met | 3.5 of the 12 KB of a spanning payment. Dependents and probes keep pointers to it. |
| Flushing every 12 s instead of 3 | 3% of a node, for four times the log to replay |
