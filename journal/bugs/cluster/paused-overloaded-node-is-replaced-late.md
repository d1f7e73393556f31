# A paused node that was overloaded is replaced a second later than another

At the [peak on separate machines](../../decisions/full-scale-tail.md), the partitions of a paused owner were unavailable for 3.6 s: 1.5 s of heartbeat timeout, 0.5 s of seal and 1.5 s of recovery.
An independent tester (a model) measured 2.2 to 2.6 s on two busy one-core nodes, and 1 s under light load. [Some writes](write-waits-for-recovery-of-paused-node.md) wait for that long.

**Cause.** An overloaded node gets a heartbeat timeout of 1.5 s instead of 0.6 s, so that its late heartbeats [cause no seal](../../decisions/failure-detection.md).

**Open.** In the simulator the failover takes 1.8 s instead of 0.85 s (`sim.TestKnownBugPausedOverloadedNodeIsReplacedLate`). Its recovery takes no CPU time, so the rest of the 3.6 s does not show there.
A shorter timeout was not tried: it trades this delay for seals of healthy nodes at the peak, which only separate machines can measure.
