# Slow machines, busy nodes and the handoffs of a ramp

Subject: Balancing and autoscaling

## Problem

The spike to 400,000 requests/s had a worst window of 515 ms at `d8a62b28` ([full-scale-tail](full-scale-tail.md)). This entry follows that run and the next two, whose samples were read per machine and per plan.

| Symptom | Cause |
|---|---|
| Nodes 99, 62, 84 and 95 had credit waits for a minute, and no relief | All four ran on one machine; the other stragglers were on two machines with three each. Agents counted a slow machine as running two more nodes, which crowded the others. No signal showed it: little steal, and 1.1 to 1.3 cores a node. |
| The first nodes saturated as the new ones arrived | One waited 1.4 s for an optional flush before it split the hot show, and a flush sleeps under overload. The show was divided among the 2 of 13 nodes that had reported. |
| New nodes queued | A backlog at the source exempted a move from the stages, so they got 0.7 to 0.85 cores at once |
| Cache misses after a hot shift | About 100 GETs per piece, whatever its size. Each target loaded the tails of all tables of the show, and all from the same objects. A local run confirmed that all tails were visited; their share of those GETs is inferred. |

A log PUT's excess over the median node, by the busy cores of its 8-core machine, at the peak:

| Busy cores | 2 to 4.5 | 5 | 5.5 | 6 | 6.5 | 7 |
|---|---|---|---|---|---|---|
| Median excess, ms | -2 to 0 | 2.5 | 8.8 | 9.3 | 10.6 | 13.7 |

So a machine that is 40% idle is full. A two-core node takes about one core even at 4,000 requests/s, so more nodes on the same machines would have added to the tail.

## Changes

1. A slow agent only loses ties.
2. A node's capacity falls with the excess of its heartbeats' round trips over their minimum, relative to the median node: by half at 15 ms. The run recorded no round trips, so the constants come from its PUTs.
3. A source above 1.2 times the target first sheds only its excess. The first node of a batch waits 150 ms for the others. An overloaded source stops waiting for an optional flush.
4. A target loads only the tables that overlap its piece.
5. Only a cluster whose older nodes are busy together skips the stages. A source has at most 256 moves to new nodes in progress.
6. Once a ramp has lasted for 6.4 s, nodes start as soon as the forecast exceeds their capacity, for 35% more than the forecast growth.
7. A node above both the target and 1.2 times the mean in 80% of its recent reports is overloaded. Its ranges then cost a move at most as much as its own average one.

## Figures

The changes were measured in groups, not one by one. `spate dev` on 32 idle cores, four one-core nodes, 8,192 partitions, a ramp to 100,000 requests/s in 22 s; alternating, unchecked runs.
The host withheld more CPU time from the older build in most pairs, which favours the newer one.

| | Before | After | Withheld CPU seconds, before / after |
|---|---|---|---|
| 1 to 4 (`05bd33bc`, `64f03910`): worst window, ms | 766, 663, 2,045 | 195, 324, 365 | 19, 28, 111 / 2, 17, 5 |
| The same: p99 of the handoff's worst second, ms | 929, 676, 1,153 | 204, 354, 401 | |
| 5 and 6 (`c3a47332` and its parent): worst window, ms | 346, 336, 266 | 223, 277, 179 | 101, 122, 68 / 41, 71, 58 |
| The same: p99 of the handoff's worst second, ms | 424, 359, 303 | 232, 169, 214 | |
| The same: node-seconds | 501, 512, 490 | 536, 512, 534 | |

The two comparisons do not continue each other: the first had a lead of 5 s, the second of 10 s. A load on an idle cluster is not extrapolated for 6.4 s, so with the short lead nodes came about 1.5 s later.

On separate machines, with one node each and other changes too: after 1 to 4, hot shifts took 170 to 230 ms and the first handoff 290 ms. After 5 and 6, the first handoff took 104 ms.
Change 7 has run only in the policy simulator, which has no collections: with 40 nodes it makes about a tenth more moves, and none under steady load.

## Change 7

In the third run, every backlog was a garbage collection on a node that already used 1.4 to 1.55 cores, while the median was 1.15. The overload limit rises to 1.6 times the target, which is 1.6 cores.
Several of those nodes had hundreds of customer ranges, each colder than the cluster's average range, so no move paid for itself.

A default target of 0.36 was tried with it. Together they halved the requests on busy nodes in the simulator, for a ninth more nodes. It failed two of the simulator's limits on starts, and was left out.

## What failed

- **A recurring queue lowered a node's capacity** (`90b7e57f`). Every node has one at each garbage collection, about every 10 s. Each then shed a third of its load onto the others: 6,400 moves from limited nodes in 86 s of the peak.
  The collection also delayed heartbeats, so reports with a queue no longer count for the round trip.
- **The exemption from stages compared loads with effective cores.** With a few limited nodes the whole cluster seemed busy, and new nodes got 0.95 cores at once: 650 ms.

## Open

- Moves remain above 1.5 per partition on hosts with steal, because each change of a host's share moves hundreds of cold ranges.
- A node that stays slow is not replaced.
- `policysim -trace on-sale -nodes 1000 -partitions 100000 -duration 125s`, before change 7 and on a busy machine: a plan takes 118 ms in the median and 2.1 s at most, heartbeats 49 MB/s, and moves are 1.9 per partition.
  Its ramp is 25 times as steep for the first four nodes, which are overloaded for 12 s.
