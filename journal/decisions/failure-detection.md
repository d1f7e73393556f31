# Failure detection under overload

Subject: Failure detection and failover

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

# Partial failures

## Problem

On separate machines, cutting two compute machines off from storage stopped every request for 10 s, a cut between compute machines was never
resolved, one lossy machine held the p99 at 550 to 990 ms, and a controller that had been cut off sealed nine nodes when it returned. The simulator
got slow and lossy links and TCP's retransmission backoff, and reproduced all four.

Two of six nodes fail under a closed loop of two-row updates. The table has the virtual time until the last slow request ended, for one seed
(`go test ./internal/sim -run 'PartlyFailed|WasCutOff' -v`).

| Fault | Before | After |
|---|---|---|
| Killed | No request over 0.4 s | The same |
| Paused | 1.7 s | 1.7 s |
| Cut from storage | One node sealed in 3 s; over 7 s | 1.5 s |
| Cut from three nodes: both ways, one way | Never | 1.7 s, 1.5 s |
| Cut from one of three proxies | Never | Under 3 s |
| 80 ms of delay; with 10% loss | Never; one node sealed by chance | 6.2 s; 6.5 s, with a timeout of 4 s that is now 3 s |
| Controllers cut off for 3.5 s | 1 to 6 nodes sealed | None |

On separate machines at `8d6abc2`, with 14 nodes and 8,000 requests/s, in one checked run: a full cut, a cut from storage and a cut from peers each cost 2 to 3 s, and a lossy
machine 8 s. No other node was sealed. With both controllers and a compute machine cut off, requests stalled until the cut healed, and no node was sealed.

## Causes

| Cause | Change |
|---|---|
| A stall counted only while other logs advanced. One stalled node soon occupies every client, so the others fall idle. A rate limit then allowed one seal in 5 s. | The controller asks other nodes to write. The token bucket is gone. |
| Nodes did not report on each other | They ping peers that leave calls unanswered, and a greedy vertex cover picks the nodes to seal, as in FoundationDB. Traffic finds few of the broken paths in a large cluster, which blames the wrong end, so all nodes ping the suspects first. |
| The controller decided during its cut, and the update went through afterwards. Connections then stayed silent for as long again, in TCP's backoff. | Silence counts only once storage has answered a probe, plus a grace. Clients replace a silent connection. |
| Heartbeats waited for the balancer's lock before they counted | They are answered first |

A second of heartbeats and checks for 1,000 nodes takes 9.5 ms in the detector (`go test ./internal/controller/liveness -bench .`, on a busy machine).
Decoding and the balancer's own work are not in that figure, and no run had 1,000 nodes.

## What failed

- Every node wrote evidence slots. With 80 nodes and slow storage, that added up to 800 PUT/s to the overload. Now eight sentinels do, each with one slot in flight.
- The first rule for slow nodes drained the four busy nodes of a starved machine, because 76 new, idle ones set the median to 1 ms. New nodes no longer count, and a
  node whose timers are late counts as overloaded. So a machine that only lacks CPU time is left to the balancer.
- A plain mean of round trips missed 20% loss: a retransmission delays several heartbeats but gave one sample. Samples are now weighted by their duration.
- A tie between the ends of a lossy path went to the newer node, and sealed a healthy one. The end that is also slow now goes first.

## Limits

A firewall that resets connections looked like an exit, so a controller behind one did seal; that was [fixed later](../bugs/cluster/resetting-firewall-seals-healthy-nodes.md). A replacement may start on the faulty machine again; it then gets no ranges and is sealed too.

## Too few samples of loss

With 20% loss, about one simulated run in 200 missed the bound of 10 s. Heartbeats give ten round trips a second, and by chance their mean stayed near the threshold for 4 s.
After a round trip of 150 ms, a node now pings the controller 40 times, 25 ms apart, and reports a slow ping in place of a fast heartbeat. The interval grows with the cluster, so the
controller gets at most 4,000 pings a second.

| Simulator | Before | After |
|---|---|---|
| 20% loss on two of six nodes: end of the last slow request, median and maximum | 6.5 s, 9.6 s (64 runs) | 6.2 s, 7.5 s (120 runs) |
| 10% loss on an idle node: mean time until its drain, 20 seeds | 6.1 s | 3.6 to 4.1 s |
| Nodes replaced within 30 s at 0.5%, 1% and 3% loss, of 8 | 1, 1, 1 | 0, 3, 8 |

So a node that loses a few percent of its packets is now replaced too. This has not run on separate machines.

## Rules and thresholds of 0.5.0

| Symptom | Evidence | Replaced after |
|---|---|---|
| The process has exited | Its connection closed, and a new one is refused. Unless it ran on the controller's machine, most nodes are still heard, or proxies have lost it too. | At once |
| No heartbeat | Storage answers the controller, and the node's log does not grow | 0.6 s; 1.5 s if the node was overloaded, or more than a tenth of the nodes are unresponsive |
| Several nodes, but under half, become unresponsive together | All others are prompt, and a proxy has lost them too | 0.8 s |
| No heartbeat, but it serves | Its log grows, and most proxies reach it | 2.3 s |
| Its log stalls | Other logs advance, storage does not throttle its writes, and storage answers promptly that none of its later slots exists, or the node has no response for them | 1.2 s; without that evidence, 10 s in which another log or the controller could write, and the controller could read two entries of the stalled slot and write beside them |
| It is cut off from other nodes | All nodes ping both ends. Those with the most broken paths are sealed until none is left. | 0.8 s of reports; 1.2 s if the evidence against both ends is equal |
| It is cut off from proxies | Those proxies reach at least half of the nodes. A lossy one has had no other delay for 1.6 s. | 0.8 s of reports; 1.6 s if they are a minority, or have had other delays in the last 2 s |
| The controller cannot connect to it | It sends heartbeats, and most nodes answer the controller's pings | Two failed dials, 0.8 s or more apart |
| Its network is slow or lossy | Its round trips or log writes take over four times the median, plus 25 or 200 ms, or its paths to other nodes are lossy, and it has CPU time to spare | Drained after 3 s, sealed 2 s later |
| Its log stalls again and again | Stalls of 0.3 s or more follow each other within 2 s and a few slots. Storage does not throttle the node, it answers the controller promptly for those slots, and half of the logs that write have no stall. | Drained 3 s after the second stall, sealed 2 s later |
| Its engine is deadlocked | Nothing gets the engine's mutex, and its log does not advance | It exits after 5 s |

- A delay that ends by itself shows overload. It extends the timeouts of all nodes to three times its length, which halves every 5 s.
- While over a third of the logs stall, and more than advance, the rules for peers, proxies and pings need 10 s of reports.
- A node or proxy is lossy if most of its paths have had a delay of 200 ms within 10 s, and one such delay ended in the last 2 s, on a path to a node that has had fewer.
- A node gets partitions only once the controller and the proxies have connected to it, and it has loaded the catalog.
- The rules for peers, proxies, pings and slow networks together replace at most half of the nodes in 30 s. A node that starts in that time gets partitions
  only once the others have pinged it, and until then does not count toward that half. These rules pause for 1.5 s after a takeover or a cut at the controller.
- For 5 minutes after a node has failed other than by exiting, or has not started, its agent is the last choice for new nodes.
- A connection between two processes that answers nothing for 10 s is dialled anew.
- A controller that cannot reach storage seals nobody for missing heartbeats. Nor does one that has lost most nodes while their logs grow. Up to eight
  nodes write empty slots for that purpose while no controller answers. It seals them if most proxies have lost them too, one of which runs on another
  machine, or if its proxies have lost them and they report through storage that they hear none. That takes up to 3 s.

A failed node's partitions go to at most 8 successors, or by their load to all nodes if it or the cluster was busy. A standby copies those loads once a second. Its process is left running for 60 s.

A standby controller takes over after 0.15 s of refused connections or 0.8 s without a response. It polls every node five times a second, so their heartbeat gap counts from its start.
A controller whose storage requests stall for 4 s yields only to a standby whose own succeed, or steps down if it has lost most nodes too. One that has lost most nodes for 1 s yields to a standby that reaches them. So does one that has lost
all proxies for 3 s while most nodes hear one. Transactions continue meanwhile.

Meanwhile, the standby writes a challenge to storage. An active controller that still hears most nodes deletes it and keeps its
term; with exactly half of the nodes, it also needs half of the proxies. Such a standby repeats its challenge, and takes over if one remains for 2 s,
or once most nodes tell it that the controller has been unresponsive for 0.8 s.

In the simulator, an unresponsive zone with 33 of 99 nodes fails over in 1.1 s, or 1.3 s if it has the active controller:

    go test ./internal/sim -run TestUnresponsiveZoneFailsOverLikeOneNode -v -zone-nodes 99
