# Architecture: one log per node, fenced at object storage

Subject: Architecture and protocols

## Problem

A ticket sale goes from 3,000 to 400,000 transactions/s in 90 s. Capacity can follow only if moving a
partition copies no data, so all durable state lives in object storage, where a request takes 10 to
30 ms. Three things follow: a commit can afford one storage round; a paused owner must be stopped by
storage itself; and a lock cannot be held across a storage request.

## Options

The latencies below are modelled (uniform 10 to 30 ms per request, 5 ms between slots, no network). They
were the basis of the decision before any code existed. Measured figures are in docs/reference/performance.md.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Log granularity | One log per partition | 8,192 logs at one PUT per 20 ms are 400,000 PUT/s, about $7,400 an hour at S3's prices | One log per node, shared by its partitions |
| Commit across nodes | Two-phase commit with a logged decision | Two rounds: p50/p99 57/66 ms | Committed when every prepare is durable: 29/34 ms |
| Slow PUTs | Waiting in order | With 1% slow PUTs, p99 is 250 ms | Hedging at the measured p98: 62 ms |
| Ordering | Cluster-wide commit epochs | p99 stays at 210 ms with 1% slow PUTs, and one node stalls all | Hybrid logical clocks, no central service |
| Hot rows | Locks held until durability | About 40 commits/s per row | Early release within a log; escrow across logs |
| Fence | An epoch stored beside the log, or a timed lease | Neither stops a writer that has already checked it, and a paused machine's clock can stop | A seal in the log's next slot, created with `If-None-Match` and never deleted |
| Messages | One RPC per operation | 30 to 70 µs of CPU per small exchange between the test machines | One coalesced stream per peer; a transaction runs at the owner of its rows |
| Rebalancing | Periodic sampling, two-way splits | Published balancers react in 10 s to minutes; the hot show moves every 30 s | Owners report overload at once; one intent splits many ways and moves |

## Decisions made while building

Each has its own entry: [log-barrier](log-barrier.md), [failover-by-final-checkpoint](failover-by-final-checkpoint.md), [deadlock-detection](deadlock-detection.md),
[replicated-catalog](replicated-catalog.md), [engine-mutex](engine-mutex.md), [large-write-sets](large-write-sets.md).
