# A swamped node gives up ranges whole

Subject: Moves

[allocator](allocator.md) and [autoscaler](autoscaler.md) describe what replaced these rules.

## Problem

In a full-scale spike, one of the first four nodes stayed saturated for 70 s beside 55 nodes that had room, and 1 to 2% of all requests failed meanwhile.
It refused most of what it got and served about 2,000 requests/s over 1,000 ranges. Its offered load, estimated at four times its cores, was divided among
the few ranges that had seen an operation in the last heartbeats. Each then looked too large for any receiver, so the balancer split it 10 to 20 ways:
it made 7,000 needless splits and relieved the node of only 15 ranges a second.

## Decision

A node that is offered twice its capacity for a second, and has no dominant range, moves half of its ranges whole to all nodes that have room, in turn.
The rule needs eight such nodes, because half of a swamped node's load would swamp fewer.

The same run showed two faults of the trend. The step from idle to 3,000 requests/s counted as a ramp and bounded the real one, so nodes started two at a time;
a slope is now forgotten if the rate does not go on rising. The end of a 25 s outage looked like a ramp, and 184 nodes started; the trend now remembers 48 s.

In the next run, splits of surging ranges kept the rule from applying, and the generators' prepared statements counted as an earlier high rate. Evacuation now comes first,
and only a rate held for 18 s counts. That ramp's worst window went from failed requests to 3.3 s, but a later run collapsed all the same: the swamped node's releases timed out.

The changes were not measured apart. [full-scale.md](../../docs/reference/full-scale.md) has the runs with all of them.
