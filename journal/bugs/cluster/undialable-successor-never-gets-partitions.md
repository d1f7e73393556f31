# Partitions went to a node that the controller could not dial

Found by an independent tester (a model). The node's heartbeats arrived, so it counted as healthy, but the delivery of a failed node's ranges was retried
without end. `spate health` counted those ranges as served.

The controller pings each node once a second on the connection that deliveries use. A node is healthy only while it answers, and is sealed after two
failed dials, unless most nodes fail so; then [the controller yields](controller-cut-from-nodes-blocks-failover.md). A move by command waits for a healthy target. `spate health` fails for a partition
whose owner is unhealthy or reached by no proxy, or that has been in transit for 2 s. The cost is one message pair per node and second.

Tests: `TestNodeThatControllerCannotDialIsReplaced`, `TestUnreachableNewNodesGetNoPartition`, `TestUnservedPartitionFailsHealthCheck`.
