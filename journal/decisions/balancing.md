# Balancing and autoscaling rules

Subject: Balancing and autoscaling

[allocator](allocator.md) and [autoscaler](autoscaler.md) describe what replaced these rules.

## Problem

The hot show must be spread within a few hundred milliseconds, yet steady load must cause no move. The
evidence is the policy simulator and `spate bench onsale` on a 32-core machine that other work kept at a load
average of 25 to 70. Latencies from those runs are unreliable; the counts of intents are what was compared.
Each row is one run.

## Two averages

One moving average is either too slow for a shift or too noisy for steady load. Each range has two, with time
constants of 150 ms and 2 s. Only a surge or lasting saturation acts on the short one. Slow rules need both
to agree, because after a shift the long one counts the old and the new hot show together.

## What changed, and why

| First version | Evidence | Change | Result |
|---|---|---|---|
| One threshold for moving load | 6 moves in 10 steady minutes on 100 simulated nodes: noise tipped nodes that rested just below it | Once one node passes it, nodes within 12% are relieved too | 0 moves |
| Even out range counts at any load | A stray move 43 s into a steady trace; 4 ranges sent back by a drain 37 s later | Only below half the target, and not when a scale-in is expected | Neither occurs |
| Drain a quarter of the nodes at a time | 56,530 moves for a spike to 300 nodes and back, as ranges moved to nodes that drained next | Drain all at once, paced by the receivers; count balancing waits 1 s after a join | 33,122 moves |
| Extrapolate any rising trend | 12 steady nodes grew to 15 | The rise must be 8% in 4.5 s | They stay at 12 |
| The source's load is its total minus the hot range | It looked idle, kept 30% of the show and needed a second split after 3 of 3 shifts | Use its sustained load; compare pieces with its load before the split | Mostly one split per shift |
| Samples keep their weight | Samples of a bulk load gave pieces of 45%, 28%, 22%, 2% and 2% | Weights decay in 300 ms | Ten pieces of 8 to 13% |
| A range is cold below half the least piece load | 571 moves and 421 merges in 10 steady minutes on 1,000 simulated nodes, undoing the first splits | Cold below an eighth | 35 moves, no merge; the cause of the 35 was not traced |
| Any queue of 300 ms is overload, and its estimate goes to the busiest range | 12 nodes at 100,000/s: 44 to 58 log lines of urgent plans in 33 s, most after a stall and not after a shift | A queue counts after 0.6 s; a surge must outgrow the node's other ranges; a range's cost per operation is a sustained average | 16 nodes: 2 urgent splits for 2 shifts (with the changes in [spike-latency](spike-latency.md)) |
| A node keeps its load below 1.3 times the target | The hot show's node reached 83% of its core before the first split, which then took 300 ms | The limit is 1.3 times the mean, from three quarters of the target | Not measured separately |
| Thresholds alone | On 12 simulated nodes with a hot row, noise caused a split 38 s into a steady trace. Remembering only the nodes that could not be relieved did not help: this one had rested just below the limit | After 12 s without a move, a node is left alone until its load changes by 12% | 0 moves |

The 35 moves on 1,000 nodes disappeared before the last row's change, with the new [demand estimate](demand-estimate.md) and the
first two rows' changes, so their cause was never seen directly. `policysim -v` prints every intent.

Not measured separately: the factor of 3 on a surging range's load;
merging in time steps; and postponing scale-in while load rises, after
a 10 s delay drained 3 of 12 nodes during a ramp.

## Steady load on a real cluster

Four one-core nodes, 1,026 partitions, 8,000 requests/s with a fixed hot show for 11 minutes, on a shared machine. The first run made
8 moves in its sixth minute, when other work starved the cluster: the requests that then arrived together were taken for a burst.
With a burst measured against the node's other ranges, the second run made none. It met no such starvation, so only a unit test
shows that change's effect.

## Wrong guesses

- Load was expected to be proportional to requests. An active node spends about 0.15 cores on log writes at
  any rate, so 16 nodes used 4.1 cores for 3,000 requests/s, which 4 to 6 nodes serve with about 1.6. Scale-in
  went 16, 10, 8, 4 with a full delay between steps. After a step, the recorded peaks are now scaled by the
  change in cost per request.
- The first heartbeat after a shift was expected to show the hot range's load. It showed a sixth of it: the
  interval began before the shift, and queued requests use no CPU.

## Not tried

Owner-driven handoff to spare nodes granted in advance. It would save the update that records the intent
(one storage round) and part of the wait for a heartbeat, out of about 250 ms. See [hot-shift](hot-shift.md).

## Rules and thresholds of 0.5.0

A node is *saturated* once it has queued requests for 10 ms, or refused them, for about 0.3 s while using 60% of its cores. Of a
node with more than two cores, 1.2 are enough. Its load then includes the arrivals that it could not serve; they are divided evenly
among its partitions unless one has a quarter of the operations. A queue with less CPU
time waits for locks or storage, and adds no load.

### Balancing

The allocator makes the moves and splits that lower one cost:

| Term | Cost |
|---|---|
| Node | The square of its load, and of its size. Each 64 MB and each boundary set by hand is one unit of size, so small tables have none. |
| Exchange | The cluster samples the keys of about 1,300 transactions a second, and the allocator replays them against each candidate. A transaction with *n* keys on another node makes √*n* exchanges with it. Each costs both nodes 60 µs, or 15 µs in a move for load. It also costs the measured round trip while they are below the target, or as far as other transactions wait for a row that it has locked. |
| Handoff | A fifth of the load and size that it pauses |

A partition, or a part of one, moves with its *followers*: the parts of other partitions that mostly its transactions use, such as a tenant's rows in
other tables or the same shard of an index. Followers are cut only between shards, or between values of the first key column.

| Occasion | Candidates |
|---|---|
| A node joins | Its whole share, from all nodes above the mean, hottest partitions first; under load, over 2 to 6 s unless the older nodes are all busy. A source above 1.2 times the target first sheds only its excess. During a failover it first waits for the failed node's partitions. |
| Burst: partitions get 48 requests beyond four times their mean count, at a rate that would overload their node, except in the first second of load on an idle cluster | A split into up to 128 children that move in the same step; over most nodes if the partition was never hot. Other moves wait for 0.5 s. A partition in transit is split when it arrives, and a child that saturates its node is split again. |
| A node is overloaded | Splits of large partitions and moves of the others, down to the mean, for all nodes that are above the target and a fifth above the mean |
| A node's host steals over a third of its CPU time, and more than most others do; or somewhat more, and it queues; or its round trips have grown by 6 ms more than most | It counts with fewer cores, and sheds load down to the mean per core. The autoscaler replaces up to 15% of all cores and prefers other agents that run no more nodes. |
| A node is paused for 15% of a second, unlike three quarters of the nodes | Nearly all of its load, as far as others have room. It gets none until 10 s after the pauses. |
| A node of a quiet cluster has far more data than another | Moves |
| Followers are on other nodes | Bringing them together, on one node or by tenant on several |

A node's *limit* is 1.2 times the mean load, and at least 1.2 to 1.6 times the target, rising over the minute after a node has joined. During a ramp the
target is divided by the expected growth, so that moves happen while nodes have free capacity. A node is *overloaded* once its relative excess over the limit,
summed over time, reaches 0.5 s: after 0.5 s at twice the limit, or 5 s at a tenth above it. Each rebalancing adds 0.5 s to that threshold for about a minute; a saturated node that refuses requests needs only 0.1 s, and counts with 1.5 times the mean or the target.
A node is also overloaded after about 3 s above both the target and 1.2 times the mean, unless one partition has three quarters of its operations.

A node with a lasting queue takes partitions only as followers, or, if most nodes have one, from a burst or from a saturated node while it is not saturated itself. So uniform overload causes no move. Except in a burst, a partition does not
return to its last three nodes within 60 s, and one that a command has placed stays for 15 s unless its node is saturated or slow. Splits that do not help
are repeated after 1, 4, 16 and 60 s.

While a quarter of the nodes, and at least three, refuse requests, a queue lowers no node's capacity, only a new hot partition counts as a burst, and new nodes fill over 4.4 s.

Split boundaries come from a sample of transactions: short key prefixes that few transactions cross. A single hot row and
ever-increasing keys are not split. A sharded table is split between its shards, and inside one only if that alone exceeds the target. A partition is split in place if it exceeds 256 MB or holds several partition groups. Neighbours
that have been cold for the scale-in delay are merged up to 128 MB, but not across a boundary set with `spate_split` or
`spate partitions split`.
