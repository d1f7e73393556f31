# Fewer moves in a ramp

Subject: Balancing and autoscaling

## Problem

On separate machines, the ramp to 400,000 requests/s made 17,000 to 20,000 moves for 8,192 partitions. The policy simulator gives the same count. Nodes join in
a dozen steps, and each step took ranges in route order, most of them cold.

## Options

`policysim -nodes 50 -duration 130s`, means of seeds 11 to 13; the changes were developed on seeds 1 to 3. *Busy* is the share of requests on nodes above 75% of their core.

| Change, alone | Moves, `on-sale` | Busy | Moves, `uniform-on-sale` |
|---|---|---|---|
| None | 17,976 | 4.5% | 16,861 |
| **Hottest ranges first** | 13,098 | 4.9% | 14,877 |
| **A move costs at least as much as that of an average range** | 15,941 | 3.9% | 17,066 |
| **The load at which a range is split follows the forecast** | 17,345 | 4.0% | 17,078 |
| Only the overloaded node sheds, not all above the mean | 18,057 | 7.4% | 16,957 |
| While nodes start, no relief without a queue or 1.6 times the mean | 18,711 | 4.6% | 17,059 |
| A new node gets only its share of the cluster that is starting | 16,729 | 4.1% | 16,230 |
| **The first three**, with the [burst](hot-shift.md) and [slow-node](slow-node.md) changes | 10,730 | 4.1% | 13,313 |
| Those, and no relief while nodes start | 10,524 | 4.6% | 12,838 |
| Those, and the smaller share | 9,915 | 4.9% | 12,408 |

The other three were dropped: they save at most 8% of the moves, by leaving nodes busier. Differences of a few percent are noise.

The whole traces, on seeds 21 to 25:

| Trace | Moves before / after | Delayed in the worst 5 s | Most ranges on one node |
|---|---|---|---|
| `on-sale`, 50 nodes | 18,148 / 9,748 | 3.1% / 2.0% | 258 / 400 |
| `on-sale`, 112 nodes | 22,582 / 12,763 | 49% / 20% | 118 / 189 |
| `uniform-on-sale`, 50 nodes | 17,644 / 12,406 | 6.5% / 2.0% | 235 / 241 |

The cost is that cold ranges stay on the first nodes. The simulator has no caches, so the effect on their misses is unknown.

## Real processes

The load and run steps of `scripts/run-spike --rate 80000 --lead 5s --ramp 40s --duration 15s --tail 1s --hot-interval 13s`, unchecked, alternating on 32 cores.
All policy changes are measured together. The first run of each version exceeded the time limit of 95 s, which the others just met, and gave no figures.

| | Before | After |
|---|---|---|
| Moves, for 1,024 partitions and 13 to 15 nodes | 1,116, 1,147, 1,115 | 520, 598, 681 |
| Worst 5 s p99, ms | 96, 89, 108 | 93, 98, 93 |
| Burst plans for four shifts | 4, 4, 4 | 4, 4, 6 |
| CPU seconds that the host withheld | 1, 1, 1 | 5, 21, 19 |

## Wrong guess

Not levelling nodes that shed again soon was expected to save the most. Nodes arrive only 3 s before they are needed, so there is little spare capacity for an imbalance.

## Reverted once

The first version (`53235787` to `3a50ac50`) failed `sim.TestSaturatedNodeIsNotSealedAndShedsItsRanges` in 48 of 48 runs, and came with an [autoscaler rule](autoscaler.md) that delayed ramps. The figures above are that version's.

| Version | A new node owns a third of 600 equally used ranges after |
|---|---|
| The first, with or without the relief of slow nodes | 2.9 to 3.3 s |
| Without hottest first, or without the least cost of a move | 55 to 75 ms |
| **Ranges with under nine requests in their average count with their mean** | 55 to 75 ms |

Each range had under one request a second, so its load was noise. The ranges that seemed hottest moved first and seemed to take half of the load, and the others seemed not worth a move.

With that change and seeds 11 to 13, `on-sale` makes 10,307 moves instead of 18,000, and `uniform-on-sale` 13,021 instead of 17,205. The latter is still 1.6 moves per partition.
The last node of a batch could get a quarter of its share, because the others had each taken a little too much. The old nodes now go a fifth below the mean for it.

## Filling a new node in stages

In a spike on separate machines without a slow host, the worst seconds (p99 of 200 to 400 ms) were those in which a new node got its share. Most of the waiting was for those nodes' credits, also on
one with few cache misses. We infer the cost of a new process: plans, connections to peers and heap growth. With at least eight older nodes, it now takes 45% of the target load at once, and the rest
from 0.7 to 1.7 s. **The gain is not measured,** because the simulator has no cold start; an earlier version cost 1% more moves there.

A limit in the cost function failed: it refused some children of a split, and separated a tenant's tables.
