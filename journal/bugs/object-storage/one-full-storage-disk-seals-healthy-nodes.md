# One full disk of a large store got healthy nodes sealed

Found by an independent tester (a model). With nine storage nodes and one full disk, two or three of four compute nodes were sealed after 10 s.

**Cause.** The controller judged all shards by its own write probes, which went to other shards and succeeded. It ignored that the stalled node itself had been refused for lack of space.

**Fix.** A heartbeat says so, and the stall then counts as an outage of the slot's entries. This matters more now that [a full store accepts the cluster state](canceled-load-keeps-store-full.md), which used to prevent most such seals.

**Cost.** None.

**Test.** `liveness.TestNodeWhoseShardsAreFullIsNotSealed`.
