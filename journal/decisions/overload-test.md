# When a node is overloaded

Subject: Balancing and autoscaling

## Problem

At a steady 110,000 requests/s on 26 half-idle nodes, the allocator moved 91 ranges a second. A queue of 0.3 s made a node saturated. Its cost per operation then followed within
0.3 s, the queue was added as load, and it gave away hundreds of ranges. Their backlog saturated the targets. A stall of the host was enough to begin that. Four equally
loaded nodes exchanged 1,580 ranges in 20 s.

## Design

- A CUSUM test decides *whether*: load above a limit, summed over time. The threshold rises with each rebalancing in the cluster.
- Slow averages decide *how much*. A queue is no rate, so only arrivals beyond the completions add to a range's load.
- Unserved load is spread over all of a node's ranges unless one dominates. A node that served 20 of 400 ranges and refused the rest shed 13; it now sheds over 200, to all 11 others.
- In a ramp, nodes are balanced for the forecast.

## Ablation

`scripts/ablate-policy`, one seed, before the last four were removed. *Noisy* is twice the target load with node speeds that vary by 30%; the former policy had 6.3% delayed and 1,730 moves there.

| Mechanism | Trace | With | Without |
|---|---|---|---|
| The cumulative sum | Noisy | 4.7%, 78 moves | 5.1%, 176 |
| A rising threshold | Noisy | The same | 4.8%, 129 |
| Handoff cost, which also sets the margins | Noisy | The same | 6.3%, 965 |
| Return delay | Noisy | The same | 4.8%, 82 |
| No target with a queue | Noisy | The same | 4.8%, 75 |
| Bursts | Shift every 5 s | 1.6% | 11.9% |
| A limit that rises after the last join | Steady, 10 min | No move in 10 seeds | Moves in 2 of 8 |
| Removed: a fixed cost per handoff | Spike | 3,551 moves | 3,629 |
| Removed: a higher threshold without a queue | Steady, 10 seeds | No move | No move |
| Removed: a least batch of nodes | Spike | 2.63 times the ideal node-seconds | 2.39 |
| Removed: rescaling peaks after a scale-in | 300 nodes to 4 | 11.0 min | 10.8 min |

The return delay and the exclusion of queues stay without support from the simulator, as do the autoscaler's jitter bound and backlog test, which it does not tell apart on one seed.
The three packages have 36 named constants, and there are 4 defaults; there were 53 in all. Part of that is reuse: several values are now small multiples of one constant. The aim of 25 is missed.

## Real runs

| Run | Result |
|---|---|
| Separate machines, the same ramp, one run of the first version | 908 node-seconds against 1,309, and one plan for overload at the peak, for a hot show. But 1,450 ranges moved there for size. |
| Separate machines, four nodes, a ramp past saturation | One plan early in the ramp, unnoticed in the p99. Two more at saturation moved 1,100 ranges while goodput fell from 92,000/s; whether they caused that is not known. |
| Four saturated nodes, two runs | 67,000 and 54,900/s with the hot show, 63,900 and 45,200 without; 8 to 17 moves. Four more runs, three of them of the former policy, timed out beside an ORM run. |

## Wrong guesses

- The trigger for size compared whole prices, so noise in the load passed through it and bypassed the test. It now needs a difference in the price of size alone.
- A CUSUM test was expected to give zero moves under steady load. Any fixed limit has a node just below it, which noise tips after minutes. A limit that rises with time has none.
- The moves of a real steady run had two other causes, both a cost per request left over from the bulk load: it made the first 900 requests/s a burst, and once started four nodes.
