# The hot shift

Subject: Moves

## Problem

A show that is cold in every cache suddenly takes 30% of the requests. At 20,000 requests/s on seven one-core nodes, the p99
of that show stayed above 100 ms for 1.2 to 3.9 s after a shift. The heartbeats and the phases of each handoff showed where
the time went:

| Step | Serial storage rounds | Before | Now |
|---|---|---|---|
| The first requests miss the cache: tail, section, seats | 3 | Hundreds of GETs saturate the owner | Tails are resident; three misses read a region ([cold-reads](cold-reads.md)) |
| The controller learns of it | 0 | 130 to 200 ms: requests that wait for storage use no CPU and form no queue | 10 to 30 ms, from arrivals |
| The intent is recorded | 1 | 20 to 40 ms | The same, but it overlaps the next step |
| Lock holders finish | 1 to 3 | 30 to 80 ms | 1 to 30 ms remain after the record |
| The release becomes durable | 1 | 30 ms | The same |
| Each target misses its cache | 3 | After it acquires | 0: it loads its whole piece during the previous three steps |
| The first commit there | 1 | | |

From the shift to the first reply of a new owner there were 10 to 12 rounds. There are now 3, or 4 if a prepared transaction
outlasts the record.

## What each change gains

Milliseconds until the p99 of the following second is below 100 ms. Each row is one run, on 34 million rows in 8,192 partitions.
The rows of the first table also differ by unrelated savings of CPU time.

| Version | 20,000/s, 7 nodes, busy machine, storage in memory, same data for each |
|---|---|
| Before | never, 1,230, 3,640, 3,010, 3,230, never |
| Regions, resident tails, targets load their pieces | 190, 260, 1,050, 270, 450, never |
| Also bursts and the announcement | 100, 150, 120, 560, 130, 140 |

| Version, in the order of the runs | 60,000/s, 14 nodes, quiet machine | Splits for overload |
|---|---|---|
| Everything | 90, 90, 100, 100, 90 | 7 |
| No announcement | 20, 70, 870, 190, 70 | 6 |
| No bursts, no announcement | 150, 1,030, 10, 0, 780 | 11 |
| None of the changes except resident tails | 180, 910, 610, 660, 300 | 10 |
| Everything | 320, 960, 740, 420, 790 | 5 |
| Everything, 100,000/s on 18 nodes | 1,230, 1,100, 1,820, 850, 1,430 | 21 |

The second table is a failed comparison. The runs shared one data set, so later ones found shows already split, and partitions
with many runs of deltas. In the fifth run the first second after a shift was no worse than in the first, but the p99 between
shifts was near 100 ms. That led to reading a counter's layers in parallel, and the test now loads new data for each run. Only
the first row had the intended conditions, and the gain of the announcement alone is not established by it.

## Owner-driven handoff

Not built. The owner would split by itself and release to spare nodes with epochs granted in advance. That needs a second way
for a range to change owner under I8, and a controller that adopts such releases from a sealed log. It would save the round
that records the intent. Most of that is had without touching I8:

- The owner does the detection, which was the largest part. It sends the arrival rate and up to 256 routes at once.
- The controller announces its plan while it records it. The source closes the routes and the targets load their pieces.
  Nothing is logged, and the routes reopen after 150 ms if no recorded intent follows.

In seven of eight handoffs of the first run above, the source still waited 6 to 76 ms for lock holders after the record had
arrived. There the record was not on the critical path, and an owner could have started only one round trip and one plan earlier.
The targets also need two rounds to load their pieces, as many as the record and the release take together.

## Load that no split helps

`pgbench` for 15 s each on four one-core nodes, with the partition's owner far from saturation at 900 connections and up to 76% at 4,500:

| Load | Splits and moves for load, 900 / 4,500 connections |
|---|---|
| One counter | 0 / 0 |
| The head of an index, with `SKIP LOCKED` | 0 / 0 |
| Inserts of `bigserial` keys | 0 / 2 splits |

In the last case a node was also sealed after 604 ms without a heartbeat, on a machine with a load average of 43. The cause was not found.

## Wrong guesses

- The protocol's rounds were expected to dominate. Cold reads and detection did.
- Bursts were first acted on only if the estimated load exceeded the owner's capacity. A cold request costs about twice a
  usual one, so half of the shifts were left to the slow path.

## Holding requests at the proxies

At five times its capacity, the old owner decoded, queued and handed back every request of the hot show while it ran the handoff, and each
proxy learned one new range per hand-back. The announcement now pauses the range, so the proxies hold its requests, and the release sends
them all outputs at once. Milliseconds until p99 was below 100 ms, 80,000/s on ten one-core nodes, three alternating runs of four shifts,
together with the rest of [credits](credits.md):

| Before | After |
|---|---|
| 40, never, 1,670, 80 | 110, 1,270, 40, 50 |
| 100, 940, 50, 0 | 0, 220, 70, 30 |
| 40, 0, 40, 40 | 0, 90, 30, 0 |

The hot show was only about one node's capacity there. The second shift, about 10 s into the run, was the slowest in five of six runs; the cause was not found.

With 70% of 60,000/s on the hot show, `972ae25` was no better than `bd62fbc`. Its machine also ran two more clusters on other cores, and
in its first run the host withheld CPU time. So the gain at five times a node's capacity is not established.

| `bd62fbc` | `972ae25` |
|---|---|
| 230, 50, 0, 50 | 200, never, 1,120, 110 |
| 40, 0, 70, 0 | 40, 80, 20, 0 |
| 0, 50, 30, 30 | 40, 40, 30, 30 |

## One shift, traced

Temporary log lines, with 3 ms added to round trips; 8 one-core nodes, 20,000 requests/s on the hot show. Milliseconds after the shift, for five shifts of one run:

| Burst detected | Planned | Routes closed | Record at the source | Release durable | Targets loaded | p99 below 100 ms |
|---|---|---|---|---|---|---|
| 11 to 17 | 16 to 33 | 21 to 36 | 36 to 57 | 67 to 83 | 79 to 120 | 0 to 40 |

At 56,000/s it took 69 to 132 ms from detection to the durable release; that run's latencies are void, because its requests queued before they reached the nodes. So the protocol is near its floor,
and an owner that splits to nodes granted in advance would save the 25 to 40 ms between detection and the record. It remains unbuilt. The slow shifts on separate machines were the policy's:

| Case | Evidence | Change |
|---|---|---|
| The burst is reported when its rate is still low | 33,000/s went to 3 and 5 of 16 nodes. One child saturated its node, for a p99 of 1 s. | It is divided as if four times as large, with three samples per child |
| That child waits for the overload test | 2.7 s | A burst's child that saturates its node is split after 1 s |
| The show was hot before, and its ranges share a node | A shift with no split, and 314 moves instead; inferred from the log | Bursts are summed per node |
| The range is in transit | By reading: the burst expired during the move, and the target's report was taken for a backlog | The burst waits for the move |

With all four, the two shifts of one run on separate machines took 240 and 230 ms, with 13 and 4 children. That run's worst window began with its first second, in which a burst was split at
3,000 requests/s. Bursts are now ignored in the first second after the cluster was idle.

## Standing hash placement

The commit "Try standing hash placement of shows" hashes the section into one of 16 shards, so that a show is always on all nodes. Three one-core nodes on four cores of a busy machine, 10,000 requests/s
with 80% on the hot show; p99 of the first second after each shift, in ms:

| Ranges | Hashed |
|---|---|
| 127, 150, 118, 149 | 88, 97, 301, 113 (the last two began with a backlog) |
| 99, 86, 81, 86 | 52, 54, 70, 55 |

Hashing has no pause: a shift does not show in the latencies. Ranges delay the requests of the first 60 to 120 ms by up to 100 ms. No table option was built. Sixteen shards are few
for 120,000 requests/s, a scan of one show visits all of them, and primary keys that are sharded by a later column have no tests.

## A show that is already split

In the third of three ramps on one load, neither hot shift led to a burst plan, and recovery took 2.6 and 3.4 s. We infer that the earlier runs had split those shows. A node reported only the range that
first reached 48 requests, and reset the counts of the others, so the controller saw a fraction of the burst. It now reports every range with a measurable burst once they have 48 requests together
(`TestBurstOverManyRangesIsReportedWhole`).

## One split for an early report

At 400,000/s a shift took up to 14 plans, and its first split had ten pieces. The simulator's `early-bursts` trace reports each burst as 48 requests in 8 ms. It showed
that children stayed on the source, because their moves gained nothing at the reported rate. Ten shifts, 112 nodes, 1,024 partitions, seeds 11 to 13:

| Change, alone | Delayed | Burst plans |
|---|---|---|
| None | 1.70% | 26 |
| All children of a newly hot range move | 1.46% | 22 |
| One child per sample, sized for 16 times the rate | 1.63% | 28 |
| Both | 0.88% | 16 |
| A child may be split after 0.5 s, not 1 s | 1.23% | 26 |
| All, with [ramp-moves](ramp-moves.md) and [slow-node](slow-node.md) | 0.72% | 19 |

On 50 nodes and seeds 21 to 25, 17 plans became 10, one per shift. On 112 nodes, 48 samples are too few, and the node would have to collect more. With five hot shows the wider
splits make 1,145 moves against 876, for the same delay.

Three further changes have unit tests. Children avoid nodes with a backlog, which made no difference on that trace. A burst just after a move was discarded as a backlog, and
spreading it took 3 s; its second report now counts. A cluster of 120 nodes at 1,000 requests/s is no longer idle, which shortened its step from 0.4 to 0.2 s.

The first version also split widely on a cluster's first reports. The `steady` trace then made about 100 moves, minutes later.

## A larger sample

A node now collects 12 routes for each node of the cluster before it signals, for at most 30 ms, and a periodic report no longer cuts that short. `early-bursts` with 1,024 partitions, ten shifts, seeds 11 to 13:

| Cumulative changes | Burst plans, 112 nodes | Moves | Requests on busy nodes, of 50 |
|---|---|---|---|
| None | 26 | 6,479 | |
| Those of the previous section, with 48 routes | 20 | 2,160 | 13% |
| 180 routes, which is 30 ms at the lowest early rate | 11 | 1,646 | 13% |
| Other moves wait for 0.5 s | 11 | 1,646 | 13% |
| A new hot range is always sized for 16 times its rate | 11 | 1,646 | 5% |

In the next spike on separate machines, shifts cost little except where pieces went to [slow nodes](slow-node.md), which bursts now avoid. So a split by the owner, overlapping release and acquire, and
detection at proxies were not built or measured. [Spreading in advance](announced-sale.md) exists for named keys only.

## A hot range that the burst's plan missed

At 367,000/s on separate machines, two shifts left their source saturated with a queue delay of 0.8 s. Each had a burst plan for one range, whereas the other shifts had plans for two. An overload plan took another 3.6 and
5.2 cores from the same node 1.1 and 1.4 s later. A child of the burst would have been split as a burst, so we infer that a second range was hot. The logs do not show whether its burst was not reported, discarded or
found indivisible. It then had to wait, because the overload test ignores a node for 1 s after a transfer.

For 2 s after a burst's plan, a range with a quarter of the saturated source's operations now counts as a burst too. In `TestRangeThatSaturatesSourceOfBurstIsSplitWithinCooldown` it is split after 0.3 s, against 1.1 s.
That has not run on separate machines.
