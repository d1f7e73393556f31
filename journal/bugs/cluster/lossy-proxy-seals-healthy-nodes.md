# A proxy with a lossy network got healthy nodes sealed

Found by an independent tester (a model). With 25% loss at one proxy, one or two of four healthy nodes were sealed because "proxies have not reached" them.

A proxy was credible if its latest report named at most half of the nodes. Under loss, TCP's backoff stalls one link at a time, so it always was. Its heartbeats stall too,
and a report that was up to 1 s old could complete the timeout.

**Fix.** Proxies now have the same [history of delayed paths](lossy-peer-links-seal-healthy-node.md) as nodes, and a lossy proxy is not credible. Its late heartbeats count as one delayed path.
No seal rests on a report whose successor is overdue, and a proxy with any other recent delay must report a node for 1.6 s, in which the history fills.

In the simulator, with one proxy, 40 of 40 seeds sealed a node before, and 0 of 300 now. With the history alone, 6 of 40 did; those examined were in the first seconds of the loss, on stale reports.

Cost: a cut between a proxy and a node lasts 0.8 s longer if that proxy has just had another delay. While a proxy's other delays [continue](proxy-cut-after-brief-loss-exceeds-3-seconds.md), only other proxies can get a node sealed.

Limit: a link that stays silent for 1.2 s while the proxy has no other delay looks like a cut. At 15% loss, 1 of about 500 seeds sealed a node; in its reruns, always in the first 3 s of the loss.

Tests: `sim.TestLossyProxySealsNoNode`, `liveness.TestProxyIsReliableAgainOnceItsDelaysEnd`.
`liveness.TestKnownBugFirstStallOfLossyProxyReplacesHealthyNode` shows the limit.
