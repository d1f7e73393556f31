# `spate health` reported `down` while a draining node served

Found by an independent tester (a model). After SIGTERM to the only compute node, every update committed, but `spate health` and `/readyz` failed until its replacement had started.

**Cause.** The check counted the partitions of draining nodes as served, but also required a node in state `serving`.

**Fix.** Health and readiness accept a draining node in its place.

**Cost.** None.

**Test.** `admin.TestHealthCountsPartitionsOfDrainingNodeAsServed`.
