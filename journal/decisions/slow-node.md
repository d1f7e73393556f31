# Slow nodes

Subject: Balancing and autoscaling

## Problem

In a spike to 400,000 requests/s on separate machines, almost all of the tail was requests that waited for one to three nodes, up to 5 s. Their hosts withheld half of their machines' time for minutes. Its samples show:

- A two-core node uses 1.1 to 1.4 cores at any rate from 4,000 to 20,000 requests/s. One that loses 70% queues at 7,700/s and 1.1 cores, which was below the limit for saturation. It looked like any other node.
- Log writes slow down once the stolen share of a machine's runnable time exceeds 0.4: from a median of 36 ms to 43 to 65 ms.
- That share lasts. Its autocorrelation is 0.94 after 1 s, 0.68 after 10 s and 0.38 after 30 s. The worst machine showed 0.53 at 3,000 requests/s.

## Design

| Signal | Response |
|---|---|
| The machine's stolen share, from `/proc/stat` | The node counts with fewer cores: 44% at a share of 0.5, and 16% at 0.7. Shares are relative to the median node, so a cluster on one host is unaffected. |
| A queue of 40 ms for 0.2 s, with a stolen share 0.1 above the median | Its cores are multiplied by 0.6, again while the queue lasts |
| Time in which the process gets no CPU, from a 10 ms timer | Above 15% of a second, it gives up nearly all load. Two percent of the requests on such a node already set the p99. |

The exponent and the limits were chosen from that one run, and not varied.

## Figures

Policy simulator, means of seeds 11 to 13. `steal` replays the 21 machines of that run. The model's CPU time follows the rate more closely than a real node's, and it prices no cache miss, so it overstates the gain.

| Flags of `policysim` | Delayed, before / after | Nodes | Moves |
|---|---|---|---|
| `-trace steal -nodes 40 -partitions 2048` | 27% / 0.37% | 29 / 39 | 2,456 / 3,513 |
| The same with `-max-nodes 30`, which leaves only the balancing | 27% / 0.66% | 29 / 30 | 2,456 / 3,499 |
| `-trace slow-node -nodes 50 -partitions 1024`, which has pauses | 0.91% / 0.14% | 50 | 0 / 147 |

Five one-core processes on a busy machine, one run each; the worst class's p99 in 5 s windows:

| One node is stopped by signals | Before | After |
|---|---|---|
| For half of every 100 ms, at 8,000 requests/s | 148 to 157 ms throughout | 61 to 85 ms, once two plans 0.2 s apart have moved 51 ranges |
| For 6 of every 8 ms, at 16,000/s; a temporary patch reported that as steal | 119 to 141 ms, and then 390 | 79 to 98 ms |

Not built: replacing a node that stays slow. A slow node without steal or pauses is relieved only once it is saturated.

## What failed: the queue alone

On real processes, a node that was paused for half of every 100 ms got no relief from this first design (`549b151c`). A request's arrival time is when the node reads it, so a pause shows in no queue delay.

The signal is a queue that does not shrink. The node sheds up to 16 of its hottest ranges, which it releases without waiting for warm targets, and again every 0.3 s.
A move that adds exchanges is skipped, because the queue may be that of a lock. A node that has just received ranges is exempt for 1 s.

`policysim -nodes 50 -partitions 1024`, means of seeds 21 to 25, with the changes of [ramp-moves](ramp-moves.md):

| Trace | Delayed, before / after | Moves |
|---|---|---|
| `slow-node` | 0.94% / 0.07% | 0 / 42 |
| `noisy` | 5.9% / 5.6% | 207 / 425 |
| `stalls` | 0% / 0% | 0 / 0 |

Alone, on seeds 11 to 13 and 2,048 partitions, it gives 0.95% / 0.07% on `slow-node`, and 6.0% / 5.4% with 343 / 649 moves on `noisy`.

The first version reset the [overload test](overload-test.md) and took precedence over it. A node that needed to lose 200 ranges then lost 16 at a time.
