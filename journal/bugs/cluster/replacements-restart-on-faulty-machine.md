# Every replacement started on the faulty machine

Found by an independent tester (a model). A seal made the faulty machine the emptiest, so it got the replacement. After two seals, the limit on replacements
kept the next unreachable node live, which blocked schema changes for 30 s.

The controller tells the provisioner about each instance that fails other than by exiting, is overdue, or ends before it is ready. Agents with fewer such faults in the last 5 minutes
are chosen first. None is excluded, so capacity is never lost; the cost is an uneven spread during those minutes.
Nodes on probation [do not count toward the limit](partitions-move-to-node-without-proxy-path.md). Kubernetes chooses its machines itself.

Test: `TestAgentWithFaultyInstanceIsChosenLast`.
