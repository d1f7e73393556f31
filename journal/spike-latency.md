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

## Wrong guesses

- Go's collector. A cycle on a compute node takes 10 to 25 ms of CPU time every 3 to 4 s.
- Slow fsyncs. A probe beside the cluster saw none above 60 ms while logs stalled for 130 and 230 ms.

## Not tried

A node serves its partitions' queues in turn, so in a short overload a hot piece takes nearly all of the delay. Turns in proportion
to queue length would spread it.
