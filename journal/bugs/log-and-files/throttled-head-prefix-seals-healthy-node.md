# One throttled prefix stops a node's commits

Found by an independent tester (a model), in [the head of the log](log-has-no-head-object.md). While every PUT under the prefix of a head got 503, its node
committed nothing, and was sealed after 10 s. The stall remained until [the quorum ring](../../decisions/quorum-ring.md) replaced the head (`TestOneRefusedPrefixStallsNoLog`).

**Cause.** A head has no spare name, and the controller tested only whether it could read the head and write elsewhere.

**Fix of the seal.** The controller also writes an object beside the head of a stalled log, and blames storage if that fails. A test asserted
that the node stays.

**Fix of the diagnosis.** `spate health` names storage and the node once that probe fails, about 6 s into the stall.

**Until the quorum ring,** the log waited for that prefix.

**Rejected: a spare head**, where either name confirms. A slot has two names as well, so a reverted machine need not meet the slots of its other history, and each
confirms under one head.

**Attempt: two of three heads.** It was modelled and built in commit 6b68e63, and is not part of the product.

- The replicas lie under distant prefixes and on consecutive shards. An update goes to the two that took the last one, and to the third if one is slow.
- Each update also holds the position of the previous one. A reader of all three takes the highest of those, or a position that two share, and so ignores a reverted machine's single replica.
- The sealer marks replicas 1 and 2, and then writes the end to replica 0. A read proves freshness with two GETs.

The model had no violation in 8.8 million states, and 100 seeds of the simulator passed. With the throttled prefix, the longest gap fell from 20.7 s to 0.2 s.
But a commit takes three PUTs instead of two, and waits for the slower of two heads. Two fault tests failed:

| Test | p99 | Bound |
|---|---|---|
| `TestLogSlowsToTheRequestRateOfTheStore` | 137 ms, with 81 refusals for 472 slots | 110 ms, and one refusal per 10 slots |
| `TestSlowPrefixesDoNotDelayTheLog`, first 5 s | 101 ms | 95 ms |

The first allows 60 requests a second, so three PUTs put slots at least 50 ms apart, before two rounds of up to 30 ms. Keeping the bound on a cluster's PUT rate
also took a pause between updates, with a median log write of 113 ms at 300 nodes. A seal, and the collector, still need all three replicas.
