# A node that received nothing from storage kept its partitions for 10 s

Found by an independent tester (a model). With the packets from storage to one node dropped, its seal began after 10 s, and plain reads waited that long.

**Cause.** The node's PUTs still arrived over its open connections. The controller found the slots behind the stalled one, and concluded that the node's path to
storage worked.

**Fix.** A heartbeat says up to which slot the node has received a response. A stored slot beyond that is no evidence.

**Rejected.** Sealing a node whose stalled slot is stored: that also holds while only its head is slow, when no seal could complete.

**Cost.** A field in the heartbeat.

**Test.** `TestNodeWithoutResponsesFromStorageIsReplaced`.
