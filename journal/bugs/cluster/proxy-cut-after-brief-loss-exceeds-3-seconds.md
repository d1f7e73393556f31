# A cut from a proxy that had just been interrupted lasted over 3 s

Found by an independent tester (a model). The only proxy lost all packets for 0.5 s, and was then cut from one node. The seal took 3.0 to 4.1 s instead of 1.3 s.

**Cause.** A regression from the [rule for lossy proxies](lossy-proxy-seals-healthy-nodes.md). One interruption makes a proxy lossy until 2 s after its last path has recovered,
and the timeout of its report started only then.

**Fix.** A lossy proxy's report suffices once it has lasted 1.6 s in which the proxy had no other delay. It still does not keep the node out of handoffs before that.

**Failed attempt.** Counting the earlier reports once the 2 s had passed missed the 3 s in 37 of 100 seeds: TCP's backoff delays the recovery by up to 0.8 s.

**Cost and limit.** Such a cut still lasts about 1 s longer than without the interruption. The 1.6 s start when TCP has recovered the proxy's other links, which after
an interruption of over 1.4 s can be 1.6 s after its end.

**Test.** `sim.TestCutFromProxyAfterItsInterruptionSealsNodeWithin3Seconds`.
