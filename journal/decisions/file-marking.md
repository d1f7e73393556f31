# Marking files without reading logs

Subject: Partitions and files

## Problem

Every 15 s the collector replayed the log of each node after its checkpoint, in the controller. On four busy nodes that took 0.6 cores for 2 to 3 s
and doubled the p99. At 1,000 nodes it would be 150,000 GETs a cycle.

## Options

A log tail refers to three kinds of file. The node's own uploads are at or above its watermark. The files of a release came from the checkpoint, an upload or
an acquisition. So only an acquisition adds a file that nothing else protects.

| Option | Verdict |
|---|---|
| Delete a file that two cycles in a row find in no checkpoint | Unsafe: a range can be between checkpoints in both |
| The source keeps a release until the target's checkpoint is recorded | Safe, but it changes the handoff and delays the removal of nodes |
| Nodes report files in heartbeats | Not durable, so a report must still be tied to a version of the cluster state |
| Read the log only if the checkpoint lacks a range, by epoch, that the cluster state assigns to the node | Chosen: it changes only the collector |

`spec/collection.pml` passes with the rule, and fails if the range is matched without its epoch. A cluster without moves reads no log slot. During a scale-out, the
nodes that gained or split a range in the last checkpoint interval are still replayed.

Not done: the collector still runs in the controller, reads every checkpoint, and deletes no file in a cycle in which one read fails.
