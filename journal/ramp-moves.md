# Fewer moves in a ramp

**Reverted,** together with the wide burst splits, the relief of slow nodes and the autoscaler's stall rule. `53235787` to `3a50ac50`, and `500376c1`, have the code.

- `sim.TestSaturatedNodeIsNotSealedAndShedsItsRanges` failed in 48 of 48 runs with these changes, and in none without. A new node got a third of a saturated node's ranges after 3.25 s, against a bound of 0.5 s.
  Which change causes that was not isolated.
- An independent tester (a model) found that a ramp after a dip starts its nodes later: after 1.55, 1.60 and 2.50 s instead of 0.60, 0.95 and 1.30 s on three traces. With a dip of 100 ms each second, it reached 49 nodes of the 54 needed.
- The real spike had half the moves, but the same worst window, so the changes did not pay for these regressions.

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
