# A node without storage was never replaced while the store was slow

Found by an independent tester (a model). With 550 ms added to every request, a node that lost its path to storage was not sealed in 68 s.

**Cause.** The controller's read of the log's head and its write beside it shared one timeout of 1 s. Two successful requests exceeded it, so the controller blamed storage.

**Fix.** Each has its own timeout. The node is replaced after 14 s, at no cost.

**Test.** `TestNodeWithoutStorageIsReplacedWhileStoreIsSlow`.

**Open.** The promised bound is 3 s. In the simulator the node is fenced after 10.7 s with that latency, and after 1.3 s without it: `sim.TestKnownBugCutOffNodeIsReplacedLateUnderSlowStorage`.
