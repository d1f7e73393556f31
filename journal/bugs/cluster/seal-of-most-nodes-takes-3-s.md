# Most nodes cut off at once are sealed after up to 3 s

Open. Found by an independent tester (a model). If most nodes reach only storage, their seal starts after 2.6 to 3 s, where a silent node's takes at most 2.3 s.

**Cause.** A controller that has lost most nodes may itself be the one that is cut off. It first needs evidence that they serve nobody: two successive isolation
reports through storage, and its proxies' reports. Only then does the timeout of 1.5 s for correlated silence start.

**Not built.** Starting that timeout before the evidence. It is also the time in which nodes return one by one after a cut at the controller, and without it a
healed cut would seal healthy nodes.

**Test.** `TestKnownBugSealOfMostNodesIsLate`.
