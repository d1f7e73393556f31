# Cut-off nodes were not replaced if the only proxy ran beside the controller

Found by an independent tester (a model), in [the fix for an isolated controller](isolated-controller-seals-the-majority.md).
Two of three nodes reached only storage, and their partitions stayed unavailable.

**Cause.** A controller that had lost most nodes sealed them only if a proxy on another machine agreed, even if there was no such proxy.

**First fix.** Each heartbeat of a node recorded whether all proxies ran on the controller's machine then. If so, their reports counted after 5 s of silence.
The seal took 6.5 s. A controller that became active during the cut had no such record, and sealed nobody; neither did one whose remote proxy had exited with the cut.

**Fix.** The nodes know whether a proxy uses them, and they still reach storage. A sentinel that has heard no controller for 0.3 s and no proxy for 1.25 s
overwrites `cluster/isolated/INDEX` with a rising number. A controller that sees the number rise, and whose proxies all report the node, does not count
it as serving. The record and the 5 s are gone. The seal is still the fence, so no model changes.

| Rejected | Reason |
|---|---|
| A timeout | An isolated controller would seal a majority that serves other proxies |
| Asking the standby to confirm | A cluster may have none on a third machine |
| An unused node stops its empty slots | A firewall at the controllers would seal a cluster without proxies, and other writes also grow a log |
| An object for each node | It would need collection. There are at most eight sentinels. |

**Cost.** The seal takes 2 to 3 s, of which 1.5 s let a standby that reaches the nodes take over first. If the controller and all proxies are cut off together and no standby
takes over in that time, healthy nodes are sealed, which no client could reach. A silent sentinel costs up to 10 GET/s, and one without a proxy up to 10 PUT/s.

**Tests.** `TestTermStartedDuringCutSealsOnlyNodesWithoutProxy`, `TestLocalProxyConfirmsLossOnlyIfNoProxyReachesTheNodes`.
