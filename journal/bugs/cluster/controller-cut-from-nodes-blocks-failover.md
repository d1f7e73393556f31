# A controller that reached no node kept its term

Found by an independent tester (a model). It rightly sealed nobody, but it still answered the standby, so a node that died was never replaced.

After 1 s without most nodes, its replies to the standby say so. The standby pings the sentinels, and takes over if most answer. Stepping down was
rejected: two controllers that are both cut off would alternate, and each new term forgets the evidence of the last. It costs one field in that reply.

A controller that reached the nodes but had lost every proxy also kept its term, although proxies need it to look up outcomes. Heartbeats say whether the node hears a proxy.
If most do while the controller has heard none for 3 s, it tells the standby in the same field, and leaves a challenge unanswered. That applies only to a controller that has
heard a proxy in its term, so two that both reach none cause one takeover, not a series.

Tests: `TestControllerWithoutNodesYieldsToStandby`, `TestControllerWithoutStandbyAndProxiesYields`, `TestControllersWithoutProxiesDoNotAlternate`.
