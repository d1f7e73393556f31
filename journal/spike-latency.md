# The worst window of the local spike

## Method

Every heartbeat was written to a file, and each second with a high p99 was traced to a node or to storage. Most runs shared the
machine with other work, so only causes that recur, or that show in one node's figures, were acted on.

## Causes

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| Every log stalled for 180 to 300 ms, at multiples of 3 s | Nodes that start together wrote their checkpoints together | Each node has its own phase | The longest stall per 2 s fell to 30 to 100 ms, with rare exceptions; measured with the next row |
| A split about every second at the peak, each pausing a range for 150 to 200 ms | The backlog after a stall was taken for a surge, and so was the backlog after that split | See [balancing.md](balancing.md) | One split per shift |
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

## Wrong guesses

- Go's collector. A cycle on a compute node takes 10 to 25 ms of CPU time every 3 to 4 s.
- Slow fsyncs. A probe beside the cluster saw none above 60 ms while logs stalled for 130 and 230 ms.
