# The memory of a compute node

Subject: Overload and memory

## Problem

Each statement and transaction had a limit, but their sum had none, and Go's limit does not count the executable.
`TestMeasureMemory` gives the peak resident MiB of one node with `--memory-limit 128MiB`. Each column is one run on a busy machine.

| Load | Before | Shared pool, shrinking cache | Also: fixed costs outside the shares, earlier reservation | Also: small first portions of `COPY`; scans now read ahead |
|---|---|---|---|---|
| Idle | 33 | 35 | 34 | 35 |
| One `COPY` of 4 million rows | 129 | 113 | 112 | 112 |
| 64 `COPY`s | 416 | 321 | 151 | 115 |
| 64 cold aggregates | 142 | 126 | 113 | 136 |
| 64 cold scans | 167 | 126 | 120 | 151 |
| 64 sorts | 1,124 | 119 | 115 | 135 |
| 60,000 requests/s on 8,000 connections | 433 | 128 | 113 | 114 |

With read-ahead shared among concurrent scans, and scan batches that scale with the limit, the same loads peak at 35, 112, 119,
117, 127, 116 and 114 MiB.

A node was ready 132 to 270 ms after its start.

## Design

- Sorts, hash tables and large writes reserve from one pool and wait for it. One statement at a time may overdraw the pool, so
  one always finishes. Holders can wait for their clients or for a waiter's lock. So after 1 s without progress another may
  overdraw if the heap has room, and after 30 s the waiters fail with 53200.
- After each collection the cache shrinks, down to a quarter of its share, until garbage has 15% of Go's limit.
- Running and queued requests, GETs in flight and file buffers scale with the limit.

Not chosen: pausing large transactions when the live heap is high. The heap is known only after a collection, when it may
already fill the limit.

## Failures and limits

- The cache first shrank by the live heap plus stacks. Fragmentation and metadata took another 30 MB, and the collector ran
  without a break. It now uses the runtime's own heap goal.
- At 128 MiB under the overload above, the collector still takes about half of the CPU time, and 3 to 6% of the requests complete (5% before, at 433 MiB).
- With 176 MiB, 2,048 partitions of narrow rows and a busy machine, one run collapsed: the cache shrank below the size of the tails.
- Locks and writes that open transactions keep between statements have a limit each, and none in sum.
