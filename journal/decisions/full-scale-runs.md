# The four full-scale runs before bd62fbc

Subject: Benchmarks and spikes

The on-sale's spike on separate machines: 3,000 requests/s on 4 compute nodes, rising to 400,000/s in 90 s, with a hot show that takes 30% of the requests and
changes every 30 s. [benchmark.md](../../docs/reference/benchmark.md) describes the workload.

Of four runs, two completed every request, one filled its disks, and one collapsed during the ramp. All four passed the checker. Spate serves the peak on 108 to 125 nodes.
It misses the aim of a 250 ms p99 in every 5 s window: the first four nodes saturate before new ones arrive, and most hot shifts cost up to a second. No run held the peak for
the full 5 minutes.

![Offered load, goodput, p99, nodes and moves of run 2](spike.svg)

The plot is run 2, with faults at 178, 192, 216 and 249 s.

## Setup

| Role | Machines | Cores each | Runs | Cores used at the peak of run 2 |
|---|---|---|---|---|
| Compute | 28 | 8 | An agent; nodes of 2 cores and 2 GiB, with a start delay of 10 s | 77 |
| Storage | 44 | 6 | The stand-in: three replicas, fsync, 10 to 30 ms added to every request, 24 GB of disk | 32 |
| Clients | 14 | 8 | A proxy, and a generator with 12,000 connections | 21 for proxies, 20 for generators |
| Control | 1 | 8 | Two controllers; afterwards the checker | 2 |

The servers use about 330 µs of CPU per request. These are AMD EPYC virtual machines on shared hosts, whose speeds differ by up to a factor of two. Round trips start
at 2 ms and pass through software tunnels, which used another 39 cores.

The data set has 301.8 million rows and 210 GB in 8,192 pinned partitions, 73 times the cache of four nodes. It loads in 153 s on 70 nodes: 2.0 million rows/s.
Every run starts from a copy of the loaded storage, with new processes and empty caches. The check follows a SIGKILL of every compute node, and allows 50 ms of clock skew.

## Runs

The ramp runs from 10 to 100 s. Latency is the worst class's p99 in a 5 s window.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Commit | Just before `e6683d6` | `6db1910` | `6db1910` | `6db1910` |
| Policy | Default | Default | `--target-utilization 0.06` | Default |
| Peak, and time at it | 400,000/s, 300 s | 400,000/s, 170 s | 371,000/s, 45 s | 400,000/s, stopped after 20 s |
| Faults | Disks filled at 323 s | Four, from 178 s | | Controller killed at 23 s |
| Requests | 138.2 million | 86.2 million | 34.7 million | 26.2 million |
| Completed | 83.7%; 99.95% until 320 s | 100% | 100% | 39.4% |
| Worst window | Failed requests | 3,293 ms, from 17 s | 7,712 ms, from 15 s | Failed requests |
| At the peak: median window, worst | 177, 883 ms until 320 s | 152, 1,673 ms; 135, 316 ms until 160 s | 186, 2,399 ms | Failed requests |
| Most nodes; node-seconds | 125; 39,317 | 108; 26,068 | 300; 136,562 | 180; 11,069 |
| PUT/s at 3,000/s; at the peak | 359; 6,489 | 359; 6,796 | 366; 17,428 | 360; not measured |
| PUT, GET requests in all | 2.5, 4.3 million | 1.6, 3.2 million | At most 4.1, 3.5 million | Not measured |
| Their price on Amazon S3 | $14.32 | $9.49 | At most $21.73 | Not measured |
| Check | Passed; the run is void | Passed | Passed | Passed |

Storage requests cost $10 per hour at 3,000/s and $139 per hour at the peak of run 2.

- **Run 1** was to hold the peak for 5 minutes. After 223 s of it, storage disks began to fill, their shards refused writes, and the cluster stalled until the end.
  In its ramp, two of the first nodes had been swamped for 25 s, and a fifth node had started 9 s early.
- **Run 3** lost one of its 14 generators, which was not connected in time. Its latencies are those of the worst generator. 300 nodes, each with at least a third of
  the mean load, served 37 s after the ramp began. When the load fell, the controllers were restarted with the default target. 295 nodes began to drain 5 min 35 s after
  the fall and were gone 28 s later, with no client error and no second's p99 above 220 ms. The run ended a minute later with 5 nodes, so the last step to 4 was not seen.
- **Run 4** did not recover while the load lasted. One of the first four nodes served under 300 requests/s at full load for a minute, and most of its releases timed out, so nearly
  every client connection waited for it. Whether the controller's death contributed is not known: run 1 shows a milder form without it. Later a compute machine was lost, and the
  controllers changed twice when storage timed out. Within a minute of the load's end the cluster was healthy again.
- Three earlier attempts, on storage machines of 3 cores, collapsed and were stopped without a check. [The journal](full-scale.md) lists them and the rehearsals.

## Faults

One run each. The slowest request bounds the outage from above, because it includes the wait behind the backlog. Without a fault or a hot shift it is 200 to 600 ms.

| Fault | Recovery | Slowest request | Worst window | Failed requests |
|---|---|---|---|---|
| Of the 95 nodes with pieces of the hot show, the busiest is paused for 15 s | Sealed and recovered in 0.9 s | 2,109 ms | 509 ms, with a hot shift | 0 |
| 11 of 108 nodes are killed at once | Recovered in 1.3 s | 2,873 ms | 1,673 ms | 0 |
| 1,999 partitions move to random nodes, 500 at a time | Done in 7.4 s | 1,139 ms | 240 ms | 0 |
| A storage node is killed, and restarts empty 9 s later | | 551 ms | 211 ms | 0 |
| The active controller is killed as the first new nodes join (run 4) | The standby took over within 1 s | | Failed requests | 61%: see run 4 |

At 200,000/s, a proxy joined without any effect on clients. Another was stopped with SIGTERM: each of its 14,000 connections failed one request, and their generator
needed 7 s to log in again.

## Other workloads

One run of 20 s each, at a constant rate, on the data that run 4 left and 110 nodes, with the same check. The rates were chosen, not searched for, and these shows are too large to sell out.

| Workload | Requests/s | Completed | p50, p99 | Worst window |
|---|---|---|---|---|
| `--mix realistic` | 400,000 | 100% | 52, 122 ms | 167 ms |
| `--style interactive` | 150,000 | 100% | 105, 405 ms | 1,461 ms at the start; 403 ms from 5 s |

## Limits

| Limit | Evidence |
|---|---|
| The first nodes | Four nodes with cold data serve about 40,000/s, which the ramp passes after 9 s. The first new nodes are ready after 12 to 14 s and, in a good run, have taken the load 3 s later. |
| A swamped node | Work that other nodes' transactions send to a node bypasses its admission control. The nodes that stalled in runs 1 and 4 had few requests of their own, so the likely cause is cold reads for other nodes' payments. It was not profiled. |
| Hot shifts | 120,000 requests/s arrive at one cold partition. The hot show's p99 in that second is 470 to 1,200 ms. |
| Compaction | Compute nodes sent 590 MB/s early in the peak and 1,050 MB/s after 190 s, at the same request rate. Replaced files stay for a while, so storage needs free space for some minutes of that, times three replicas. |
| The slowest storage machine | Every log waits for every shard. Storage machines at a mean of 40% of 3 cores were too small. |

Not run: 2 TB, which these disks cannot hold, and Amazon S3.

### Projection to 1,000 nodes and 1,000,000 requests/s

This section extrapolates; none of it was measured.

- **CPU** is not the limit: about 330 server cores, and 270 nodes at the default target.
- **The ramp is.** At 11,000/s more each second, four nodes saturate after 3 s, 9 s before help arrives. That leaves a backlog of about 450,000 requests. It takes
  about 16 nodes at the start, or `spate scale` before a known peak.
- **One hot show** would bring 300,000/s to one node for the 0.3 s that a split takes, and a split has at most 64 pieces.
- **Log writes** are about 58 per node and second, so 1,000 nodes make 58,000 PUT/s, or $1,000 per hour.
- **Connections** grow with the square of the node count. From 108 to 300 nodes, compute CPU per request rose from 190 to 270 µs, because fewer messages share a packet.
- **The controller** used 1.8 cores for 300 nodes.
- **Compaction** would write 1 to 2.5 GB/s before replication.
