# A hot counter in transactions that span nodes

Subject: Locks and commits

## Problem

A conditional decrement of one row ran at 75,000/s on one node, and at 10,800/s when the transaction also inserted a row on
another node. A single-node commit releases its delta at once. A prepared one keeps it for a storage round, so thousands were
pending on the row, and a third of the node's time went to three scans of them: summing the changes, looking for readers, and
finding the hold to release.

## Changes

`hotrow --duration 5s --connections 4000 --span` on four two-core nodes, on 12 cores of a busy machine. Runs of one build differ by
10 to 20%, and the rows were not measured in one sitting.

| Change | Per second | Server CPU, µs |
|---|---|---|
| Before (11 s runs) | 7,700 and 6,200 | 605, 618 |
| Totals per column, and masks of the columns read and written. The tightest guard is cached, and recomputed only when it would refuse a delta. This row includes the single-node speed-ups of [cpu-warm-state](cpu-warm-state.md). | 28,800 | 188 |
| Writes travel with the prepare (speculative-operations.md) | 29,900 | 151 |
| Before the next change, alternating with it | 30,500, 32,000, 34,300 | 184, 179, 165 |
| No worker waits for the votes: a callback replies, and a retryable failure starts a new worker | 48,200, 43,600, 51,200 | 111, 123, 112 |

The totals and the callback are the gains on loopback; the callback also cut p99 from about 500 to 140 ms. Carrying the writes saves CPU there, and a round trip between machines.

## What limits it

The row's node runs all the SQL, and for each commit two log records, three messages and about eight acquisitions of the engine's
mutex. Its profile is flat. More than two cores would help little, because of that mutex (engine-mutex.md).

Not built: coordinating at the other participant, which would move the SQL off the hot node but add a round trip for the delta,
whose result decides what the transaction does next.
