# One cost for placement

Subject: Balancing and autoscaling

## Problem

The balancer had nine rules, five of them for a node that is too hot, and eight dampers. Its simulator had no queues, bursts or remote work,
so six mechanisms could be removed without a test noticing. On real clusters:

- The count rule separated three small tables that every transaction used: 2,050 transactions/s became 31.
- Three uniformly saturated nodes went from 15 to 178 partitions, with 236 moves in 2 minutes.
- New nodes got their share in six plans over 3.6 s.

## Design

One function, `getGain`, prices every move and split for load: the squares of each node's load and size, the links between ranges that the same
transactions use, and the handoff. Drains, failovers, merges and splits by size keep their own code. The package went from about 70 named
constants to 53, and from 1,700 to 2,070 lines, of which about 300 are for links. The aim of about 25 constants was missed: the cost replaced the
rules, but not the dampers.

## What was tried

Single runs. Those on one machine shared it with other load, so only their counts mean anything.

| Version | Evidence | Change | Result |
|---|---|---|---|
| One square of load plus size | 122 cold ranges moved to offset one hot range at 3,000 requests/s | Two squares | Not measured separately |
| The cost alone decides, with a lower handoff cost for 10 s after a change | Separate machines, ramp to 110,000/s: 15,099 moves, a plan every 200 ms, p99 of 300 to 1,100 ms with ample capacity | Ranges move only to a new node, or from a node that needs it; a cooldown per node | One machine, 1,024 ranges, ramp to 100,000/s: 13 plans, about 900 moves |
| Every pair of ranges in six samples is a link; a node takes ranges whenever one report shows no saturation | Random two-row transfers under overload: 33 moves, 8 splits | A link needs 30% of one range's samples; a lasting queue excludes a target, whatever its CPU time | 3 moves, no split |
| Each of an index's 17 shards is a range | ORM schema: 121 ranges, each too rare to be linked; 396 moves in 45 s | Shards stay together; linked sets move in one plan | 32 ranges, 79 moves |
| A range follows its strongest link | Shared indexes went to the busiest coordinator, which was split again every second | It follows the majority of its transactions; splits back off | Unit test: 30 splits in 30 s became at most 5 |
| Only the first key of a batch is sampled | Seven indexes stayed on other nodes than their tables | One key of each index | All on one node |
| Links are replaced every 2 s | One hot row with inserts: 31 moves, still going after 10 s. Transactions in the lock queue were reported before their insert. | Charging a coordinator's operations to its first range | 40 moves: no gain by itself |
| | | Contended links also last a minute | 15 and 25 moves, none after 3 s |
| Fast averages for all ranges after a burst | Ablation: 1.597% delayed with it, 1.603% without | Removed | |

The three small tables now stay on one node, at 1,820 transactions/s for the whole run.

## Ablation

`scripts/ablate-policy`, 30 nodes. *Delayed* is the share of requests that waited 50 ms. Rows marked * are over five seeds, counts summed.

| Mechanism | Trace | With | Without |
|---|---|---|---|
| Bursts | Hot show shifts every 5 s | 1.6% delayed, 838 moves | 3.3%, 1,374 |
| Twice the load of a burst | The same | 1.61%, 838 | 1.64%, 938 |
| Links | Small tables on one node | 0% | 90% |
| Joining linked ranges | The same, scattered | 0.6% | 90% |
| Moving linked sets | Four applications on one node | 0% | 99% |
| A share for nodes about to join | Ramp | 1,467 moves; loaded after 0.2 s | 1,699; 0.9 s |
| A higher threshold when steady* | Steady | 0 moves | 26 |
| Handoff cost* | Noisy speeds | 7,099 moves, 17 returns, 4.7% | 10,390, 164, 3.5% |
| Its fixed part* | The same | The same | 7,950, 42, 4.5% |
| Cooldown* | The same | The same | 8,838, 51, 4.0% |
| Return delay* | The same | The same | 6,576, 233, 4.3% |
| No target with a queue* | The same | The same | 6,546, 20, 4.2% |

In the simulator every damper trades delay for fewer moves, because a move there costs a pause of 100 ms and no cache misses. On separate machines
a batch of moves cost a p99 of 500 to 900 ms, which is why the dampers stay. The last one is justified only by the real run above, where it was
not measured apart from the link threshold. The simulator hardly tells the burst margin from 1; it comes from [hot-shift](hot-shift.md).

## Wrong guesses

- A handoff cost was expected to replace the dampers. A real node's load varies by more than any useful cost, because *u*² doubles the noise of CPU time.
- Single moves were expected to gather scattered tables. With a transaction's tables spread evenly, no single move gains.

## Replaced since

Links, the cooldown and the two imbalance thresholds are in `c1c8c6e`. [sampled-placement](sampled-placement.md) and [overload-test](overload-test.md) describe what replaced them.
