# A storage node with a stalled disk stayed ready

Found by an independent tester (a model). After 25 s of a hung fsync `spate health` passed, although the node had none of the objects of that time.

**Cause.** Readiness tested only the recovery at start.

**Fix.** Pings carry the commit index. A replica is ready only if it has applied what its leader had committed 2 s ago, and a node whose fsync has taken 2 s does not serve.

**Rejected.** A bound on the number of entries behind depends on the load.

**Cost.** About 45 bytes in a ping.

**Test.** `TestNodeWithStalledDiskIsNotReady`.
