# Cut-off nodes were not replaced if the only proxy ran beside the controller

Found by an independent tester (a model), in [the fix for an isolated controller](bug-k14-isolated-controller-seals-the-majority.md).
Two of three nodes reached only storage, and their partitions stayed unavailable.

**Cause.** A controller that had lost most nodes sealed them only if a proxy on another machine agreed, even if there was no such proxy.

**Fix.** Each heartbeat of a node records whether all proxies ran on the controller's machine then. If so, their reports count after 5 s of silence,
in which a standby that reaches the nodes takes over. A controller that became active during the cut has no such record, and seals nobody.

**Rejected.** Asking the standby to confirm: a cluster may have none on a third machine.

**Cost.** The seal takes 6.5 s. If the controller and all proxies are cut off together and no standby takes over, healthy nodes are sealed, which no client could reach.
If the term began less than 1 s before the cut, or during it, the nodes stay until it heals or a proxy starts on another machine.

**Test.** `TestLocalProxyConfirmsLossOnlyWithoutRemoteProxies`. `TestKnownBugTermStartedDuringCutNeverSealsWithOnlyLocalProxy` shows the open case:
such a controller cannot tell whether the nodes serve proxies that it has never heard.
