# An adoption exited while the built-in store started

**Found by** `e2e.TestDisksOfEarlierBuildsOpen` on a loaded machine: `spate dev exited: read cluster/state: ... connection refused`. The race was in the product, and no release had it.

**Cause.** `spate dev` starts its storage servers and relies on retries to wait for them. Since ef899c9c, `AdoptCluster` first read the cluster state without retries.

**Fix.** That read uses `objstore.Reliable` (cb4afcae), as the other requests of an adoption do.

**Cost.** None.

**Test.** `datadir.TestAdoptionRetriesRefusedConnections` refuses every other request of an adoption and of the join that follows it.
