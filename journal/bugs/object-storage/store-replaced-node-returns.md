# A replaced storage machine returned and voted

Found by an independent tester (a model). Node 0 was replaced, and the old machine later booted. With short pauses of the other nodes, 2 to 106 acknowledged objects got 404.

**Cause.** A peer was identified by its index alone. Two processes alternated as one voter: one acknowledged an entry, and the other voted without it.

**Fix.** Each run has a random ID (`replica/handshake.go`). The acceptor of a stream asks the configured address for that ID, and every other request must come from the run of the current stream. That keeps the old machine out while the addresses are right. Three rules keep the shard safe when they are not; `spec/replica_run.pml` loses an entry without any one of them:

- A voter that learns that another run was accepted in its place restarts, and so repeats recovery.
- Recovery uses only reports that were written after both streams existed.
- Recovery waits while a reporter votes although the other reporter has accepted another run in its place.

**Rejected.** Asking the address alone fails when a name changes back, or one node keeps the old `--peers`. A list of superseded runs is lost at a restart, and is empty after the documented replacement, in which no process meets both runs. The first attempt required the reporters to have accepted each other, which stopped the store in the middle of that replacement.

**Cost.** Peer protocol 2, which refuses version 1. A stream takes three connections to open.

**Test.** `TestReplacedProcessIsRefused`, `TestRestartWithOldPeerListDoesNotVote`, `TestRestartNeedsNoStreamBetweenTheOtherReplicas`, `TestReportFromBeforeANewStreamGivesNoFloor`, `TestRequestsNeedTheSendersStream`, `TestOtherProtocolVersionsAreRefused`.
