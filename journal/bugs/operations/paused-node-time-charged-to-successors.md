# The wait for a paused node was charged to its successors

Found by an independent tester (a model). After SIGSTOP of one of three compute nodes, the dashboard showed the right 14.8 s of slow requests, but 55% of it at the two healthy nodes.
`spate_proxy_slow_cause_seconds_total` has the same source.

**Cause.** The proxy charged a request to the node of its last call. A request that the paused node had not committed ran again on a successor.

**Fix.** It is charged to the node of its longest call.

**Test.** `TestWaitForPausedNodeIsChargedToThatNode`.
