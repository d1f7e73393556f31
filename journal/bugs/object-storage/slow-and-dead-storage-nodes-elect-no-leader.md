# A slow leader handed over its shard, and the election never ended

Found by an independent tester (a model). Of five storage nodes one had 200 ms of delay each way, and another was dead or as slow. Their shard accepted at most one PUT in 20 s.

**Cause.** [A slow leader resigned](slow-storage-node-stalls-commits.md) although its successor's quorum needed a slow replica. The second mistake is older: Raft's timeout was
400 to 800 ms whatever the links, and a new leader steps down unless a follower answers within 400 ms.

**Fix.** Timing only.

- A slow leader resigns only if both other replicas are current and healthy.
- Raft gets only every nth tick, so that its timeout exceeds two round trips, as the pings measure them. A leader counts its nearest live replica, and any other its farthest.
  The less preferred of two candidates waits twice as long, and one round trip longer in the fast election.
- A request for a stream gets 4 s in place of 2 s, since it includes the peer's own request for the identity. At 300 ms each way no stream was ever replaced.

The longest gap is now 1.3 s in the tester's case. With three nodes and an election it is about 2 s at 200 ms, and 3 s at 300 ms.

**Failed attempt.** With four round trips for every replica, two candidates split the vote twice in a row, at 4 s each.

**Cost.** With a round trip above 100 ms to a live replica, an election that the fast path misses takes longer. A slow leader stays while a replica repairs many bodies.
A handshake that a cut interrupts can take 2 s longer to fail. Its timeouts are still fixed, and no stream starts over a link with a round trip of 1 s.

**Test.** `TestElectionSettlesOverSlowLinks`, `TestStreamRequestOutlastsThePeersIdentityRequest`, `TestSlowLeaderResignsOnlyToAQuorumWithoutSlowReplica`, `TestOnlyLeaderIgnoresItsFartherPeerInRaftTimeouts`.
