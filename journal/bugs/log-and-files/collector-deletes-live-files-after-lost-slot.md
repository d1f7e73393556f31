# The collector deleted live files after a log's last slot was lost

Found by an independent tester (a model). The lost slot held the `Acquire` of a partition, whose file was deleted while recovery waited for the slot.

**Cause.** No later slot showed the loss, and the collector did not check that it had found the node's ranges.

**Fix.** Marking fails unless the checkpoint or the log has every range that the cluster state gives the node, or one that has replaced it.

**Rejected.** The recorded end alone covers only a sealed node.

**Cost.** No file is collected until the slot is back or the node has written a checkpoint.

**Test.** `TestCollectorDoesNotMarkFromALogWithAGap`.
