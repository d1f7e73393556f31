# A backlog in the client's pool keeps requests late after a short lack of capacity

A developer (a model) reproduced the form of [three observations](../../decisions/unexplained-stalls.md) in the simulator, where a node completes 200 requests/s. Goodput counts the requests that succeed within 1 s.

| Observation | Simulation | Result |
|---|---|---|
| The ORM schema stalled for over 10 s in a ramp | Two nodes, a ramp to 230 requests/s on two rows each | With nodes that start at once, the p99 stays below 330 ms. If they take 10 s, goodput is 0 from second 6 to the end at 40 s, although four nodes then run. |
| Ageing on pinned nodes: 18% within 1 s, and 0.9% failed | Two pinned nodes, 40 s, beside four other clients | At 300/s all complete. At 380/s, 16% take under 1 s and 5.6% fail; at 420/s, 7% and 12%. Every failure is the pool's timeout of 5 s. |
| After the loss of a zone, a third of the requests were late for 25 s | Two of six nodes and the controller are cut off; replacements take 10 s | At 25% of the six nodes' capacity, requests are late for 1 s; at 50%, for 4 s; at 62%, 11 to 55% of them for 15 s. |

**Cause.** The load exceeds the capacity for a while, and the excess queues in the client, oldest first. Only spare capacity shortens that queue, and while it is over 1 s long no request is on time.
The runs on real machines kept no evidence that would prove the same cause. The simulation has no cold caches, which those after a zone's loss had.

**Open.** The server cannot reorder a client's queue; [early refusal](../../decisions/early-refusal.md) has the attempts to keep it short. No further one was made.
`sim.TestKnownBugSaturationBehindSmallPoolEndsGoodput` and `sim.TestKnownBugZoneLossDelaysRequestsUntilNodesStart` show the backlog.

**A test that was removed.** A third required that under a tenth of the requests be on time 3 s after a slow scale-out, as in the table's first row. An independent tester (a model) saw it fail for 2 of 105 seeds.
In about 3% of the runs, two nodes served most of that load before the others had started; why was not traced. At 250 requests/s instead of 220 it still failed 1 of 160 runs, and a variant with one node failed most.
So no test shows that the backlog outlasts the scale-out.
