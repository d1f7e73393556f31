# A node that uses all its cores

Subject: CPU time

## Problem

One mutex guarded the engine, and a second core added a fifth ([node-cores](node-cores.md)). In a one-core profile of the stress mix, 43% of the time was under it: scans 13%,
point reads 12%, memtable insertion 5%, and the lock table, the log and bookkeeping 13%.

## Options

| Option | Reasoning | Result |
|---|---|---|
| Storage reads outside the one mutex | 18% stays under it, in twice as many critical sections, each of which moves several cache lines between cores. The estimate was a limit near three cores. | Not built |
| One engine per core | A transaction across two cores needs prepares, and a hot partition still gets one core. | Not built |
| A mutex per partition and no other | Waits, dependencies and deadlock probes reach arbitrary transactions, so each would need a lock order. | Not built |
| Latches per shard, below a central mutex | Whatever relates two transactions keeps its code and stays atomic, so the models in `spec/` hold unchanged. | Kept |

`txn/locking.go` states the rules. Two properties made it a small change. Steps could already be repeated, so a step that finds a second transaction gives up its latch and
runs again under the central mutex. And only one goroutine holds that mutex, so it may take latches in any order.

A shard is a set of partitions, not of key hashes, so that a scan needs one latch. A split or merge moves the lock entries between shards.

## Measurements

One node, pinned to its own cores of a 32-core virtual machine; `onsale --closed-loop --partitions 64 --hot-share 0` with 2,500 to 10,000 connections. Each figure is one
run of 6 to 12 s, and only the first two rows share a host, so compare ratios. Other changes landed in between.

| Thousand requests/s | 1 core | 2 | 4 | 8 | Spinning at 8 |
|---|---|---|---|---|---|
| One mutex (`c1c8c6e`) | 20.5 | 26.8 | 38.0 | | |
| Reads and writes under latches; each core takes its batch from another range | 21.9 | 38.7 | 63.6 | 96.0 | 20% |
| Also begin and commit; the log spins and reuses its buffers | 19.3 | 37.7 | 69.1 | 112.5 | 4% |
| With all changes below | 19.6 | 36.6 | 64.0 | 113.7 | |

Single changes:

| Change | Without | With |
|---|---|---|
| Spinning up to 20 µs for a row lock whose holder is running: `hotrow --exact` on two cores | 49,700 and 48,800/s | 78,200 and 81,200/s |
| Reading a contended shard without its latch, together with that spin: the stress mix, not split, on four cores | 37,300/s | 49,700/s |
| Reusing the `Txn`: CPU per request on one core. The gain is within the noise: `c1c8c6e` had 46.7 and 37.4 µs beside them. | 45.5 and 42.4 µs | 37.4 and 42.2 µs |
| Sorting prepared keys on demand, if no range is read (`BenchmarkPrepareAmongMany`) | 2.1 µs | 1.1 µs |
| Range locks in interval trees: lock a range and write into it beside 2,000 others (`BenchmarkRangeLockAmongMany`) | 42.9 µs | 2.1 µs |

These were found in profiles and not timed by themselves. The share is that before the change.

| Cost | Share | Change |
|---|---|---|
| The lock table's map stayed large after a bulk load | 2.6% at four cores | A hash table that shrinks |
| A transaction without reads validated each advance of its snapshot | 3.4% on a hot row | One atomic load |
| Load samples | 1.3%, and a seventh of all allocations | Reused buffers |
| A snapshot read of a counter visited all its prepared deltas | | A list in proposal order |

One hot row on a two-core node, 6,000 connections for 6 s, side by side, in thousands per second:

| | `bd62fbc` | `c1c8c6e` | Latches |
|---|---|---|---|
| `hotrow` | 87, 87 | 68, 73 | 92, 100 |
| `--exact` | 57, 56 | | 78, 81 |
| `--span` | | 44 | 61 |
| `--span --exact` | | 24 | 27 |

## Failures and wrong guesses

- The first version spun for 27% of its time at four cores. Admission gave all workers tasks of the same range, which is best for one core's cache. Now each core has a range.
- The guess was that begin and commit were short enough for the central mutex. They cost 7% in spinning at four cores and 18% at eight.
- `participant.end` first chose its level from a flag of the running operation. Another goroutine that aborted the transaction read the same flag, and removed locks without a latch.
  The simulator and the first parallel test missed it; a checked run of real processes with faults hit an assertion in one of four runs. The parallel test now sends an abort
  right behind a write.
- Under overload on 19 nodes, the busiest spent 30% of its time in lists of range locks and 30% spinning for that. Retries take such locks, so the cost of an operation grew
  with the backlog. Vote queries fed the same loop: a queued prepare was polled every 20 ms. It is now answered when it has run.

## What remains

Prepares, outcomes, remote operations and every wait take the central mutex. A node on which a transaction has spilled to files runs all steps under it. One row is
serial: its transactions share one latch, and its cache lines move between the cores.
