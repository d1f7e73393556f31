# One poll for all drains

Subject: Moves

## Problem

The first spikes on separate machines with 8,192 partitions collapsed at 35,000 to 50,000 requests/s and never recovered: goodput fell to 0 while the
machines were half idle. A release waits until no transaction holds a lock in the routes that leave, and each release looked for those holders by itself,
over every lock of every transaction, under the engine's mutex. A scale-out starts 64 releases per node at once. Their scans delayed prepares, so more
transactions stayed open, so the scans took longer. A profile of one node showed 142 releases, 8,000 goroutines and 61% of the CPU time in these scans.

With 1,024 partitions on one machine the product of releases and transactions had stayed small.

## Options

1. An ordered lock table, or a list of holders per partition. Either makes a drain independent of the transaction count, and costs every lock acquisition.
2. One pass over the transactions for all drains, with a binary search of the closing routes per lock, and a pause between passes that grows with the
   number of transactions.

## Decision

Option 2 (`internal/txn/drain.go`). It costs the hot path nothing. A release is logged by the polling goroutine, in the same critical section as the pass
that found no holder. The search needs the closing routes to be disjoint, so an announcement that arrives during a release is now refused.

## Wrong guess

The four first nodes reached their memory limit at the same time, and we suspected the garbage collector. Their live heap was a quarter of the limit.
