# Most nodes cut off at once were sealed after up to 3 s

Found by an independent tester (a model). If most nodes reached only storage, their seal started after 2.6 to 3 s, where a silent node's takes at most 2.3 s.

**Cause.** A controller that has lost most nodes may itself be the one that is cut off. It first needs evidence that they serve nobody: two successive isolation
reports through storage, and its proxies' reports. Only then does the timeout of 1.5 s for correlated silence start.

**Rejected.** Starting that timeout before the evidence. It is also the time in which nodes return one by one after a cut at the controller, and without it a
healed cut would seal healthy nodes.

**Fix.** That wait ends after 2.3 s without a heartbeat, if most of the silent sentinels have reported their isolation within the last second and no proxy reaches them. The wait after the controller's own loss of storage
shared a field with it, and stays whole: the reports also continue for a moment after such a cut has healed. The seal began after 2.22 to 2.33 s in 20 runs.

**Cost.** A cut of 2.3 to 3 s between most nodes and all controllers and proxies now seals those nodes, as a longer one did.

**Test.** `sim.TestMostNodesAreSealedAsSoonAsOneThatServes`.
