# The worst window of the local spike

Subject: Benchmarks and spikes

## Method

Every heartbeat was written to a file, and each second with a high p99 was traced to a node or to storage. Most runs shared the
machine with other work, so only causes that recur, or that show in one node's figures, were acted on.

## Causes

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| Every log stalled for 180 to 300 ms, at multiples of 3 s | Nodes that start together wrote their checkpoints together | Each node has its own phase | The longest stall per 2 s fell to 30 to 100 ms, with rare exceptions; measured with the next row |
| A split about every second at the peak, each pausing a range for 150 to 200 ms | The backlog after a stall was taken for a surge, and so was the backlog after that split | See [balancing](balancing.md) | One split per shift |
| One node at 100% for a second, serving half its usual operations, with a queue of 400 to 800 ms | Background work, by elimination: no range had become hot. A flush could take half of the core and a compaction a quarter, or more, because the pause was fixed and the slice was not | The pause is proportional to the slice. A flush takes a third and a compaction a sixth; while requests queue, a tenth and a twentieth | No such second in the next run; queues of 100 ms remain above 75% of the core |
| p50 stayed at 900 ms while nodes were at 60% | 6,032 connections carry 100,000/s only below a mean latency of 60 ms, so the generator's own backlog did not drain | `scripts/run-spike` opens 12,000 | |
| The run began with 5 to 7 nodes | Loading grew the cluster | `scripts/run-spike` pins 4 nodes while loading | |
| The controller used 1 to 2 cores, and storage one more, every 15 s | The collector replayed 8 logs at once | One log at a time per 16 nodes | Not measured |

## Result

`scripts/run-spike` at commit `11ea219`, three checked runs on a quiet virtual machine with 32 cores. Every request completed.

| Worst 5 s p99, ms | vCPU-seconds that the host withheld | Peak nodes | CPU per request, µs | Worst window |
|---|---|---|---|---|
| 354 | 120 | 21 | 168 | In the ramp, at 4 to 6 nodes; not traced |
| 190 | 14 | 16 | 148 | At the peak, 15 s from any shift; not traced |
| 125 | 23 | 14 | 141 | A hot shift at the peak |

In the last two runs most seconds at the peak have a p99 of 50 to 65 ms, and the first second of a shift 100 to 200 ms.

## Later runs

`scripts/run-spike --lead 5s --duration 30s --tail 1s`, the two commits in turn on a virtual machine with 32 cores that ran nothing else.
Every request completed, no node was sealed, and every check passed after all compute nodes were killed.

| | `05bd33bc` | `cb369cd2` |
|---|---|---|
| CPU time that the host withheld, s | 53, 3, 226 | 2, 14, 35 |
| Worst 5 s p99 of any class, ms | 244, 104, 2,069 | 81, 177, 188 |
| Its start, s; the peak starts at 95, and the last shifts are at 90 and 120 | 96, 102, 108 | 121, 91, 120 |
| p50, ms | 47, 38, 49 | 38, 40, 40 |
| p99, ms | 202, 64, 2,006 | 60, 87, 128 |
| Time after the shift at 90 s until the show's p99 is below 100 ms, ms | 120, 70, 90 | 40, 100, 50 |
| After the shift at 120 s | 2,580, 40, not reached | 60, 130, 2,800 |
| CPU per request, µs | 192, 173, 180 | 164, 183, 175 |
| Moves, with 1,027 or 1,028 partitions at first | 914, 977, 861 | 818, 866, 805 |
| Splits | 66, 56, 108 | 49, 60, 55 |
| Most nodes | 23, 20, 20 | 17, 22, 19 |
| Node-seconds | 1,717, 1,507, 1,537 | 1,420, 1,644, 1,514 |
| PUT/s at the peak | 4,225, 4,532, 3,770 | 4,268, 4,540, 4,374 |

In the first second after the shifts at 30 and 60 s, the show's p99 was 72 to 96 ms.

Across both commits, the six worst windows are in the same order as the withheld time. These runs therefore show no difference in latency between the commits.
The two runs with at most 3 s withheld had 104 and 81 ms, which is one run of each. The ranges of CPU time and of moves overlap too.

`309e2b24` had 95, 81 and 108 ms on another machine, with 20, 3 and 39 s withheld ([full-scale-tail](full-scale-tail.md#one-machine)). The withheld time is a sum over the whole run,
loading and checking included, so it does not show whether the host delayed the peak. A regression since that commit is not excluded: the two were not run in turn.

Around the worst window of the second run of `cb369cd2`, the slow requests spent 26% of their time waiting for moves, and 24% on the network between nodes.
Around that of the third run of `05bd33bc`, they spent 55% waiting for logs, and the backlog lasted until the end.

## Wrong guesses

- Go's collector. A cycle on a compute node takes 10 to 25 ms of CPU time every 3 to 4 s.
- Slow fsyncs. A probe beside the cluster saw none above 60 ms while logs stalled for 130 and 230 ms.
