# CPU per transaction: second round

Subject: CPU time

## Roofline

On these virtual machines a dependent load takes 170 ns once the data exceeds the 1 MiB L2 cache, with or without huge pages: the
shared L3 cache holds almost nothing. A request of 70 µs in the compute node is therefore about 400 cache misses, and instructions
hardly count. Per request of the stress mix, at 40,000/s on four one-core nodes (`perf`, shared machine, so a tenth above a quiet one;
the three compute rows divide totals of 93 and 70 µs by call tree, approximately):

| Part | Floor, µs | Before | After | What remains |
|---|---|---|---|---|
| Proxy | 20 | 59 | 30 | One send and one receive, 17 |
| Reads of memtables and files | 8 with the next row | 24 | 18 | A scan searches one block in each of up to five runs |
| SQL, locks, commit, admission | 4 for SQL | 47 | 38 | Flat; 5 in the allocator (5 KB per request), 1.5 in the collector |
| Messages, slots and wake-ups in compute nodes | 3 | 22 | 14 | 36 at 16 nodes, where two nodes rarely share a packet |
| Storage and controller | 20 | 40 | 20 to 25 | See [slot-cost](slot-cost.md) |

| Request | Client system calls in the proxy | Packets between nodes | Log records |
|---|---|---|---|
| Read | 2 | None | None |
| Hold | 2 | None | 1 |
| Payment on two nodes | 2 | Up to 5, about 35 µs each with the wake-up | 2 prepares and 2 outcomes |

A packet between the proxy and a node, and a slot, are shared by all requests of their interval.

## Each change

Shared machine, where runs of one build differ by 10%. The figures come from the profile of the part that changed.

| Change | Gain, µs per request | Kept |
|---|---|---|
| A commit that waits only for its node's log replies from a callback, and a worker takes one request after another | Workers 59 to 52 | Yes |
| Event loop in the proxy ([proxy-cpu](proxy-cpu.md)) | Proxy 57 to 37 | Yes |
| Abbreviated keys in the memtable's tree | Seeks about 3.5 to 1.3 | Yes; 24 more bytes per unflushed row |
| Cache of a counter's sum over the layers of a view | `Get` 10.7 to 5.7, in runs longer than 20 s | Yes |
| A link's statement skips the plan cache while it is current | 0.7 to under 0.5 | Yes |
| Abbreviated range starts in a view, built once it has been searched often | At 8,192 partitions, 3.2 to 1.3 in nodes and 2.1 to 0.6 in the proxy | Yes |
| Independent loads ahead of a block's binary search | 1,301 ns per cold search without; 1,207 for three levels, 1,961 for four | No |
| Profile-guided optimization, from the on-sale in both styles and pgbench | Quiet machine: 106.6 without, 108.6 with. Shared: 137.4, 134.9 without; 134.2, 136.2 with | No: it also takes 4 CPU-minutes per build |

Whole server, quiet machine, before the last three kept changes: 160 to 107 µs.

    scripts/run-benchmark spate --max-nodes 4 -- onsale --rate 40000 --duration 8s --partitions 64 --hot-share 0

Other workloads, one run each on the shared machine, with the cheaper storage of the same period included:

| Workload | Before, µs | After, µs |
|---|---|---|
| On-sale, interactive, 15,000/s | 377 | 302 |
| pgbench `select-only`, 900 clients | 215 | 48 |
| pgbench `simple-update`, 900 clients | 713 | 287 |
| Another ticketing schema with functions, 1,000 clients, cold | 295 | 159 |

## The collector with a full cache

With a small cache the collector takes 1.5 µs per request. With 88,000 cached blocks, a cycle took a quarter of the node for 230 ms
every 10 s, and the queue that it left decided p99. A block was a structure of 320 bytes with 12 pointers, a slice of shortcuts and a
map entry. It is now 80 bytes with 3 pointers, and the map and the eviction list hold indexes. One two-core node, 15,000 requests/s,
8 million rows, one run each on the shared machine:

| | Marking a synthetic cache, ms | CPU time of a cycle in the node, ms | Worst 5 s p99, ms |
|---|---|---|---|
| Before | 77, 53 | 151, 159, 162 | 293 |
| After | 15, 17 | 65, 65, 80 | 97 |

## Wrong guesses

- Runs of 10 s understate the cost of reads, because partitions have not yet reached five runs.
- A poll every 3 ms was expected to warm the caches further. It gains nothing over 1 ms.

## Not built

- Keeping a two-core node on one worker while its queue is short. At 15,000 requests/s two workers spin for 22 of 109 µs on the
  engine's mutex. The second worker cannot tell whether the first is blocked, so it would add up to 1 ms to some requests.
- Merging runs by read count. By estimate it saves 3 µs of seeks and costs 1.5 µs of merging.
- Recycling transactions. Waiters and deadlock probes keep pointers to them, and it would save about 2 µs.
