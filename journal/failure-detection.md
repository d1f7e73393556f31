# Failure detection under overload

## Problem

On separate machines, one spike sealed 4 healthy nodes, and one bulk load sealed 21 in 70 s. Each seal added replay and moves to
the overload that had caused it. A dead node must still be replaced within 2 s.

## Causes and changes

| Cause | Change |
|---|---|
| Slots hash over all storage shards, so one slow shard stalls every busy log, some for longer than others. Idle logs seldom meet that shard, and counted as proof that storage was well. This explains the 21 seals. | The controller probes the stalled slot, and one 16 slots later. It seals after 1.2 s only if both answers are prompt and the later slot is absent. A seal must write the stalled slot too, so it would not have helped. |
| A silent node was spared if its log had grown by 48 slots. At the 12 to 20 ms slot interval of a large cluster, that takes longer than the 600 ms timeout. Found by reading; the 4 seals' logs were not kept. | The distance follows the node's slot rate, and every further find restarts the timeout, up to 4 s. |
| Timeouts were fixed, whatever the recent delays. | A silence or stall that ends by itself extends them for all nodes, and decays. |

A failure in a calm cluster is detected as fast as before. After an overload, or a storage outage, it takes longer for some seconds.

## Not chosen

- The node could probe storage and report the result. The controller's probe needs no new message, and also works for a silent node.
- Heartbeats from a node that is already sealed could count as an ended silence. One long pause would then slow the next failover.

The three changes were not measured separately. Afterwards, one steep spike on separate machines, with a worst window of 12 s,
sealed one healthy node, after 601 ms of silence. It was overloaded, so a node that has just reported a long queue now gets 1.5 s.
