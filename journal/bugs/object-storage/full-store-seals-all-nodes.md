# A full store got every healthy node sealed

Found by an independent tester (a model). If space was freed 10 to 14 s after the first refusal, all three nodes were sealed and exited.

**Cause.** A stall of 10 s counted as the node's fault, on the assumption that the controller steps down in an outage. A full store still answers its reads.

**Fix.** A stall counts only while another log advances or a test write of the controller succeeds.

**Rejected.** Never sealing when all logs stall would not replace the only node of a cluster after it has lost storage.

**Cost.** Three PUTs a second while every log stalls.

**Test.** `TestStallCountsOnlyWhileStorageAcceptsWrites`, `TestOnlyNodeIsSealedIfTheControllerCanWrite`.
