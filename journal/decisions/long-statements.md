# The on-sale beside scans and lock waiters

Subject: Overload and memory

## Problem

With the preemption of [admission](admission.md), the on-sale's worst p99 beside 200 scanning reports was still 280 to 490 ms, against 50 ms alone.
A move of a range with 10,000 lock waiters delayed other requests by 0.2 to 0.7 s.

Figures are the worst 5 s p99 from `scripts/measure-interference` on two one-core nodes. Unless stated, each is one run of 9 to 20 s on a busy machine.

## Scans

The median had risen by only 6 ms, so the cause was a rare stall. Execution traces showed three.

| Cause | In the trace | Change |
|---|---|---|
| Each waiting report held a decoded batch of 8,192 small objects | The coordinator's collector marked for 290 ms, in slices of 13 ms, and its assists lengthened a report's slice from 1 to 6 ms | The rows of a reply share one allocation |
| The owner grew new arrays for every remote batch | A collection every 200 ms | They come from a pool. With the first change, a collection every 3 to 4 s. |
| A batch cannot be preempted, and the first of a statement runs as short work | 8 to 18 ms for each new report, once the owner grouped the rows | Batches are an eighth as large while a long statement waits at the coordinator or the owner |

At 5,000 requests/s, the third change took the p99 from 257 to 53 ms, the node's memory from 590 to 292 MiB, and marking from 230 ms to 50 to 110. The first two changes showed no
gain in p99 by themselves: 612 ms with them and 367 ms without, at 10,000/s, which is within the noise of that machine.

With all processes on four shared cores:

| Beside | Requests/s | Alone | Beside it |
|---|---|---|---|
| 200 scanning reports, 30 s; the balancer moved about 30 partitions | 10,000 | 72 ms | 126 ms |
| One export after another | 5,000 | 52 ms | 52 ms |
| An idle transaction | 5,000 | 54 ms | 49 ms |

On eight cores of a quiet machine, at 10,000 requests/s for 25 s (`e5d58a9`), no node was sealed. The sale alone was not run there; it had 45 to 52 ms before.

| Beside | p99, ms |
|---|---|
| 200 scanning reports | 70, 57, 58, 61, 50, 121 |
| 200 computing reports | 59, 56, 51 |
| One export after another | 49, 51, 50 |
| An idle transaction | 68, 51, 45 |

The 200 reports share the idle time equally, so none of them ended within a run. The effect of smaller batches on their throughput was not measured.

A lone scan keeps large batches, because each costs it a round trip.

A pause after every slice that overran its quantum, meant to leave idle time to the collector, gave 269 ms in that comparison. It treats the symptom, and was not kept.

## Lock waiters

| Cause | Change |
|---|---|
| Each queued waiter polled every 250 ms for 7 µs, which is 28% of a core for 10,000 | The interval is at least 200 µs times their number |
| A waiter that leaves wakes the next, so all passed through Go's run queue ahead of the requests in the scheduler's queues | Among 256 or more, a woken waiter joins a queue with the share of one range |

With a forced move every 5 s, both changes together took the p99 from 447 to 195 ms, side by side. Later runs on four shared cores gave 333 and 236 ms, and 1,233 ms
in one under `perf`, whose cause is unknown. Without moves, the p99 of each second is 42 to 51 ms.

What remains is work. Each waiter ends its statement at the old owner and starts it at the new one, with a new stack, so both nodes are saturated for about 400 ms. Go then polls
sockets only every 10 ms, and page faults took 22% of the nodes' CPU time. The waiters' arrival also looks like a burst, so the range is split and half of them move again.

Delaying each rerun by a random time of up to 1 s left the nodes nearly as busy, and gave 1,244 ms in one traced run. It was not kept.

Not built: waiters without a goroutine, which would have to run their statement again when the lock is free.
