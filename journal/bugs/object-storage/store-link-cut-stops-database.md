# One cut link between two storage nodes stopped all commits

Found by an independent tester (a model). With four nodes and a cut between 0 and 1, compute nodes stopped checkpointing within a minute.

**Cause.** Node 0 served its own shards but could not reach the leader of shard 1, and followers did not forward. Each retry of a key chose node 0 again.

**Fix.** A node that has not heard a replica for 400 ms, and finds no leader, asks another replica to forward the operation. The client also changes the endpoint when it retries.

**Rejected.** Always forwarding would keep a sender from learning the leader, and add a hop for good.

**Cost.** One more hop during a cut.

**Test.** `TestRequestsAreRelayedAroundACutLink`, `TestRetriesAvoidAnEndpointThatFailsOneKey`.
