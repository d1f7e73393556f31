# From 100,000 to 400,000 requests/s

Subject: Benchmarks and spikes

[docs/reference/full-scale.md](../../docs/reference/full-scale.md) has the final figures. This is the way there. Every spike began on four two-core nodes with 8,192 partitions, and each line is one run.

| Peak | Data | Result | Cause, and where it is described |
|---|---|---|---|
| 100,000 | 40 million rows | Collapse at 50,000/s; again at 35,000/s | [Drains scanned every transaction](drain-polling.md) |
| 100,000 | 20 GB | Complete and checked; worst window 3.2 s | |
| 100,000 | 20 GB | Collapse at 55,000/s | [A convoy on the engine's mutex](mutex-convoy.md) |
| 100,000 | 20 GB | Complete; worst window 320 ms at one of four generators | |
| 100,000 in 22 s | 20 GB | Worst window 12.5 s; one healthy node sealed | Slow votes on saturated nodes, 256 moves per round |
| 200,000 in 45 s | 24 GB | 8% failed | Our profiling signal killed nodes that were still starting |
| 200,000 in 45 s | 24 GB | Checked; worst window 4.4 s, apart from a proxy that was stopped | |
| 400,000 | 210 GB | Collapse from 130,000/s; again from 230,000/s | [A hot object and a cascade of endpoints](endpoint-cascade.md) |
| 400,000 | 210 GB | Reached the peak, lost 1 to 2% on the way, collapsed at hot shifts | [A swamped node](swamped-node.md); storage machines of 3 cores |

## Loading

The first load stalled storage machines of 2 cores, and the controller sealed 21 healthy nodes in 70 s. Later, no `COPY` of 26 MB ever committed: a participant
that was still uploading its files after 400 ms was asked for its vote, and refusing ended it. It now lets the query fail, and the resolver asks again.
With each `COPY` inside one partition, 210 GB load in 153 s.

## Sizing storage

We sized the storage machines by their mean load, which was 40% of 3 cores. That was wrong. Every log waits for the slowest shard, hosts differ by a factor of two,
and a machine that falls behind also pays for new connections: the stand-in forwards requests over one TLS connection each, and a profile showed 1,700 of them
with 11% of the time in handshakes. With 6 cores no machine saturated. Forwarding over the peers' existing stream was not tried.

## Checking

We planned a sharded checker and did not need it. One machine of 8 cores and 32 GiB checked 138 million requests and read 221 million seats in 59 s.
A report took 2.8 µs per request. It now merges the shards instead of sorting them, and finds each hot shift's recovery by prefix counts; 138 million requests take about a minute.

To repeat runs without loading again, we stopped the storage nodes and copied their directories, with hard links for the large bodies.

## Scripts and samples

The early runs kept no per-process metrics, so their stalls could only be inferred. `scripts/run-on-machines` now records every second of every process.
An agent's nodes have no monitor port, so each client machine scrapes a share of them through its proxy. Nodes in a zone that is cut off are therefore
missing until it returns. Rates with four digits and without zeros take about 0.4 KB per process and second.

We first divided a counter's increase by the exact time between readings. A late reading during a takeover then showed two seals as 3.75. Dividing by whole seconds keeps the sums exact.

## Open

- Compaction's writes grow during the hold, and filled the disks. A size-tiered policy with more runs while a node is busy would trade reads for them.
- A node that other nodes' transactions swamp cannot refuse them, and then fails to give up its ranges. One of the four final runs collapsed that way. Admission
  for a remote transaction's first operation, and fewer releases at once from such a node, are the next things to try.
- The first four nodes saturate 3 s before the first new one is ready. Only cheaper cold requests or spare nodes can close that gap.
- A show that becomes hot ends up in about 200 pieces on nearly every node, where 30 would do.
