# Recovery held the whole replayed log in the controller's memory

A lead of an independent tester (a model), reproduced in the simulator. A tester then killed 12 loaded nodes after 130 s without a controller: recovery took 14 s and
1.7 GiB. With the fix, one run of the same script took under 3 s and 284 MiB.

**Cause.** Replay started at the checkpoint that the cluster state records. Nodes keep committing without a controller, and nobody records their
checkpoints then. If such a node failed, the next controller loaded all that it had written meanwhile, and had 5 minutes to read it.

**Fix.** Beside the recorded checkpoint, replay looks for the one two sequences later. If that exists, it searches for the last, and then for the first slot
after it by the slots' clocks. A node writes a checkpoint only of durable records, and the collector keeps every unrecorded one with its files. So the
controller holds the records of at most two flush periods for each node that it recovers.

**Rejected.** Flushing during replay: it repeats the node's work, and still reads the whole log.

**Cost.** One HEAD request in each failover, beside the read of the checkpoint.

**Test.** `TestRecoveryUsesCheckpointsThatNoControllerRecorded`, and the model `spec/unrecorded_checkpoint.pml`, which was written after the fix and found no violation.
