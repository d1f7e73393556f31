# A proxy with a lossy network got healthy nodes sealed

Found by an independent tester (a model). With 25% loss at one proxy, one or two of four healthy nodes were sealed because "proxies have not reached" them.

A proxy was credible if its latest report named at most half of the nodes. Under loss, TCP's backoff stalls one link at a time, so it always was. Its heartbeats stall too,
and a report that was up to 1 s old could complete the timeout.

**Fix.** Proxies now have the same [history of delayed paths](lossy-peer-links-seal-healthy-node.md) as nodes, and a lossy proxy is not credible. Its late heartbeats count as one delayed path.
No seal rests on a report whose successor is overdue, and a proxy with any other recent delay must report a node for 1.6 s, in which the history fills.

In the simulator, with one proxy, 40 of 40 seeds sealed a node before, and 0 of 300 now. With the history alone, 6 of 40 did; those examined were in the first seconds of the loss, on stale reports.

Cost: a cut between a proxy and a node lasts 0.8 s longer if that proxy has just had another delay. While a proxy's other delays [continue](proxy-cut-after-brief-loss-exceeds-3-seconds.md), only other proxies can get a node sealed.

**Second fix.** A link that stayed silent for 1.2 s while the proxy had no other delay still looked like a cut, always in the first seconds of the loss. A report that no second proxy shares now needs 0.8 s more.
At 10% loss, 2 of 150 seeds sealed a node before, and none now. A node that is cut off from the only proxy is sealed 0.8 s later, within 3 s in 100 of 100 seeds. A link that alone stays silent for 2 s is a cut.

Tests: `sim.TestLossyProxySealsNoNode`, `sim.TestCutFromOnlyProxySealsNodeWithin3Seconds`, `liveness.TestProxyIsReliableAgainOnceItsDelaysEnd`, `liveness.TestFirstStallOfLossyProxyReplacesNoNode`.
