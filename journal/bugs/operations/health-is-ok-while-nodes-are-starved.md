# `spate health` said `ok` while nodes were short of CPU time

Found by an independent tester (a model), whose requests took seconds meanwhile.

**Cause.** Only refusals counted as overload. Requests for a starved node wait in sockets and for credits, and a closed loop of clients is never refused.

**Fix.** Two more causes give `degraded`. A node has lacked CPU time for over half of about the last 2 s, by its late timers or its host's stolen time. Or requests have waited for credits and admission for over 100 ms on average, over 5 s.

**Rejected.** The balancer's measure of slow nodes, which compares them with each other and so misses a shared machine. The `cpu` time of slow requests, which one long report raises too.

**Test.** `admin.TestHealthNamesStarvedNodesAndLongQueues`, `controller.TestOnlyLastingLackOfCPUTimeStarvesNode`.
