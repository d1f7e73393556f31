# One slow node

**Reverted;** [ramp-moves](ramp-moves.md) says why. In one later run each on real processes, a node paused for half of every 100 ms got no relief. At 90%, seven moves cut its rate from 431/s to 79/s, but p99 stayed near 280 ms.

## Problem

On separate machines, about one node's share of the requests was late for seconds; hosts withheld up to a third of a machine. In the simulator's `slow-node` trace,
one node loses three quarters of its core for 8 s. The allocator moved nothing: load is estimated from CPU time, so that node looked idle.

## Design

The signal is a queue that does not shrink. The node sheds up to 16 of its hottest ranges, which it releases without waiting for warm targets, and again every 0.3 s.
A move that adds exchanges is skipped, because the queue may be that of a lock. A node that has just received ranges is exempt for 1 s.

`policysim -nodes 50 -partitions 1024`, means of seeds 21 to 25, with the changes of [ramp-moves](ramp-moves.md):

| Trace | Delayed, before / after | Moves |
|---|---|---|
| `slow-node` | 0.94% / 0.07% | 0 / 42 |
| `noisy` | 5.9% / 5.6% | 207 / 425 |
| `stalls` | 0% / 0% | 0 / 0 |

Alone, on seeds 11 to 13 and 2,048 partitions, it gives 0.95% / 0.07% on `slow-node`, and 6.0% / 5.4% with 343 / 649 moves on `noisy`.
No real run has triggered it yet, and the simulator does not price the cache misses of its moves.

## What failed

The first version reset the [overload test](overload-test.md) and took precedence over it. A node that needed to lose 200 ranges then lost 16 at a time.
