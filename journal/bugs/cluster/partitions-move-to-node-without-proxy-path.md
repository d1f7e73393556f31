# Partitions moved to a node that no proxy reached

Found by an independent tester (a model). A new node got its share before the proxy's first dial had timed out. The limit on replacements then kept it for up to 27 s.

The absence of a complaint was taken for a connection. Proxies report which nodes they are still connecting to, and a node is healthy only once they have
connected and while they do not report it. It also needs the catalog, unless no node has it. A node on probation owns nothing, so its seal does not
count toward the limit. A longer probation was rejected, because it would delay every scale-out by 2 s.

It costs a joining node about one heartbeat. A supervisor that keeps restarting a node on a faulty machine causes a seal every few seconds.

Tests: `TestUnreachableNewNodesGetNoPartition`, `TestPartitionThatNoProxyReachesCountsAsUnserved`.
