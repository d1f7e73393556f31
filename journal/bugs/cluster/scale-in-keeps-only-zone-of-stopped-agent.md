# A scale-in kept only the zone whose agent was down

Found by an independent tester (a model). From four nodes in each of three zones, `spate scale 3` drained all eight nodes of the two zones with an agent.

**Cause.** Nodes that the provisioner does not list cannot be chosen, and the whole surplus came from the others.

**Fix.** While a larger zone cannot shrink, every other keeps its even share, and at least one node. The rest of the scale-in is postponed.

**Cost.** The cluster stays above the requested count until that agent returns, or while nodes that were started by hand fill one zone.

**Test.** `allocator.TestScaleInKeepsOtherZonesWhileOneCannotShrink`.
