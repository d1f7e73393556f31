# One mutex per node, and reads that never block under it

Subject: CPU time

[engine-latches](engine-latches.md) replaced this design.

## Problem

Locks, memtables, the clock and the log buffer must change together at a commit, and a cold read takes 20 ms.

## Options

1. A mutex per partition. It scales to many cores, but a commit takes several in order, a split or merge must divide
   the lock table, and deadlock detection crosses them.
2. One mutex for the node, with a lock table keyed by row. A read that lacks a block returns at once; the caller fetches
   outside the mutex and starts its step again.

## Decision

Option 2; option 1 was not built. Capacity comes from more nodes of one or two cores, SQL runs outside the mutex, and every
step is atomic, which is what made the models in `spec/` small. A local split or merge needs no drain, because locks do not
belong to partitions. In a profile of one-core nodes, the code under the mutex is about a third of the CPU time, so a node
cannot use more than about three cores.

## Spinning on two cores

A saturated two-core node spends 22% of its CPU time spinning and 38% under the mutex. Two workers that need the mutex for half of their work collide that often by chance,
so no single long critical section is to blame. The guess was that a waiter should run another goroutine instead. One two-core node, `onsale --closed-loop --connections 1600
--hot-share 0` for 12 s, the four variants side by side on a 32-core machine, three runs:

| Polls before the waiter gives up | Then | Requests per second |
|---|---|---|
| 250,000, about 100 µs | Sleeps | 23,200, 28,100, 26,000 |
| 40,000 | Sleeps | 24,800, 26,200, 25,900 |
| 5,000 | Yields up to three times, then sleeps | 19,000, 23,700, 23,800 |
| 5,000 | Sleeps | 19,200, 22,100, 22,000 |

Switching goroutines costs more than the spin saves, so the spin stays. Only less work under the mutex helps. A sharded engine and one engine per core were not built.
