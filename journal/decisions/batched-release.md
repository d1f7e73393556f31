# Releasing many ranges from a saturated node

Subject: Moves

## Problem

Each move had its own request, prefetch, wake-up of all stalled transactions, and Acquire. Only 32 ran at once, and a release declined after waiting 1 s for
a prepared transaction. A node at 2.5 times its capacity moved 30 ranges a second, against 490 when idle, so it could not shed the load that slowed it.

## Options

| | Drain all at once (chosen) | Hand prepared transactions and locks to the target |
|---|---|---|
| Pause of a range without a holder | One slot | One slot |
| With a prepared holder | Its outcome, then a slot | One slot; its rows stay locked until the outcome anyway |
| Open transactions | 40001 after 150 ms | Could continue, if coordinators followed their locks to a new participant |
| Change of protocol | None | Writes, escrow deltas, dependencies and read leases travel, and the retention of votes changes |

`spec/release.pml` models both. The handover loses a commit unless the target's watermark covers the inherited prepares, and the source's does too until the controller
has seen the target's. That needs an exchange with the controller per handoff. It would save about one storage round, for the ranges that have a holder.

A release now never reopens on a timeout, so holders only become fewer. The price: if a prepared transaction has no outcome, because its other participant and the controller are both gone,
the range takes no writes. They fail after 1.5 s.

Each intent keeps its own record. All that drain together are appended together, and share a slot. One record for all would save 12 bytes per range and change the format.

## Results

| Run | Before | After |
|---|---|---|
| Simulator, 2,000 moves beside 400 clients, no CPU cost | 421 ms; 44 slots at one source | 318 ms; 18 slots |
| One saturated one-core process on a shared machine, batches of 136 to 578 | Not recorded | 41 to 106 ms until the last record is durable |
| Saturated two-core nodes on separate machines, batches of 112 to 811 | | 81 to 317 ms |

## Wrong guess: release first, warm afterwards

An overloaded source first released everything at once, and others waited only 150 ms for the targets. On separate machines, every such batch raised the p99 to 500 to 900 ms
for a second or two, even with ample capacity: 76, 222, 915, 236, 83 ms by the second when 12 nodes became 24 at 70,000 requests/s. A fresh node had hundreds of cold ranges, about 130 KB
each, behind a link of about 60 MB/s, and its requests waited for shared fetches.

The limit is the target's link, not the release. So moves now go to each target in small batches, each released when the target has loaded it. A range that waits in such a series cannot be split,
so a burst of requests releases it at once. The ramp's worst 5 s window fell from 905 to 410 ms, in one run each and together with other changes. Nine new nodes took about 1,100 ranges a second,
so they had their whole share only after 3 to 4 s.

In that run batches had up to 128 ranges, an urgent one waited 0.6 s, and a series 3 s. Half of the urgent batches timed out, and the end of the series released up to 278 cold ranges at once, in the slowest
second (p99 450 ms). Batches are now sized by the measured warming time, and those limits are 1 and 6 s.

## Keeping the target's link busy

The link was not the limit. A share of 430 ranges is 35 to 56 MB in about 1,500 GETs, and targets loaded 16 to 20 MB/s. A source waited for each batch before it sent the next, a batch takes two rounds of GETs, and
a node had at most 1 MiB or 32 GETs in flight, which is 40 MB/s at 25 ms. The target's CPU time sets the roofline: 90 µs per GET and 1.5 µs per KiB make 0.2 s, plus 0.1 s for the intent and the release.

Now three batches of 32 are in flight per source, a target loads four at once in order of arrival, and its window is 4 MiB or 128 GETs. A node also takes all its cores for a transfer. These were not measured apart.

| Run | Before | After |
|---|---|---|
| One node becomes three at 7,000 requests/s; 390 ranges and 33 MB to one target; four shared cores; one run each | 2.0 s; worst 5 s p99 83 ms | 0.7 s; 94 ms |
| The ramp on separate machines, one run each with other changes | 4,400 ranges to 8 nodes: 2.2 s, and 7 s for one source | 3,900 ranges to 5 nodes: 1.4 s |
| Simulator, 384 ranges (`TestTargetWarmsSeveralBatchesAtOnce`) | 819 ms | 270 to 300 ms |

Sending all blocks from the source would cost the saturated node an estimated 0.3 to 0.5 s of CPU time. Warming before registration gains at most the 100 ms that a process takes to start.

Batches of 32 spread a source's releases over more slots, so those that become warm within 20 ms share one.

In `TestMeasureMassHandoff` the balancer now moves about 3,900 ranges to the new nodes while the test's commands move 2,000, so its figures no longer compare with earlier ones.

| Machine and window | 2,000 commands, s | Worst 5 s p99 without / with moves, ms | Gap p99, ms |
|---|---|---|---|
| 16 cores whose host withheld CPU time; 10,000 requests/s; 4 MiB | 1.1, 1.3, 1.6 | 51 / 111, 92 / 116, 61 / 138 | 256, 315, 337 |
| 20 shared cores; 6,000 requests/s, tickets of 500 bytes; 4 MiB | 0.8, 1.0 | 49 / 90, 57 / 74 | 188, 138 |
| The same, 2 MiB | 1.0, 1.0 | 90 / 77, 49 / 61 | 110, 176 |
| The same, 1 MiB | 1.1, 2.0 | 62 / 65, 48 / 58 | 131, 173 |

A larger window costs about 20 ms of p99 where nobody needs relief. It was kept because in a ramp the backlog costs more.

We first blamed the window for the gaps. But nearly all probes have their longest gap at one instant. In one run that sent the commands 2.5 s later, that instant moved with them and preceded their
first release, and the balancer's 4,021 moves in 0.9 s were no probe's longest gap. The proxy serves the admin API, so the test's 2,000 connections delayed all SQL.
The test now sends one command per target. On the 20 shared cores with 4 MiB, three runs took 0.70, 0.87 and 0.95 s, with worst windows of 74, 69 and 69 ms and a gap p99 of 112, 94 and 104 ms.
That corrects the measurement; the moves themselves are no faster.

With 2 MiB, the simulated target took 461 ms instead of under 400, and 125 of 384 ranges were cold 100 ms after a failover.
