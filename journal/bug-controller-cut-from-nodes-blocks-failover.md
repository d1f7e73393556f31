# A controller that reached no node kept its term

Found by an independent tester (a model). It rightly sealed nobody, but it still answered the standby, so a node that died was never replaced.

After 1 s without most nodes, its replies to the standby say so. The standby pings the sentinels, and takes over if most answer. Stepping down was
rejected: two controllers that are both cut off would alternate, and each new term forgets the evidence of the last. It costs one field in that reply.

Test: `TestControllerWithoutNodesYieldsToStandby`.
