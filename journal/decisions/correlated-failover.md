# The loss of a zone

Subject: Failure detection and failover

## Problem

At 400,000 requests/s, 18 of 48 nodes were cut off together with a third of the store. They were sealed after 1.5 s, but one controller replayed all their logs, and the last was
recovered after 5 s. Storage then collapsed, and the control plane made it worse: controllers resigned three times, five healthy nodes were marked for sealing, 34,467 outcome lookups timed out, and
the autoscaler cancelled the replacements. With the active controller in the zone, an independent tester (a model) measured 4.4 s on six nodes, because three timers ran in series.

## Detection

Simulator, one run each: the time until successors own the ranges of three of nine nodes, which fall silent with a proxy and a controller.

| | With the active controller | With the standby |
|---|---|---|
| Before | 3.70 s | 1.79 s |
| Only the timeout for simultaneous silence | 2.96 s | As with both |
| Only the standby's polls | 1.92 s | 1.70 s |
| Both | 1.41 s | 1.06 s |
| Both, 33 of 99 nodes | 1.27 s | 1.14 s |

One paused node takes 0.81 s. In all rows but the first, the new controller also tells the nodes of its term.

- **The standby polls.** Heartbeats to standbys would need a list of them in the cluster state. Polls need none, and leave the standby with open connections and each log's position. It
  inherits nothing within 2.3 s after it lacked half of the answers itself.
- **Simultaneous silence gets 0.8 s instead of 1.5 s.** The long timeout guards against overload, which delays nodes at different times. The cost: an interruption of 0.6 to 1.4 s on a machine with several
  nodes now replaces them, as it always did for one. The first version tested for simultaneity after 0.6 s, and sealed two groups that had fallen silent 0.35 s apart.
  It also needed most proxies to confirm the loss. An idle one pings once a second, so 3 of 28 runs took over 1.6 s. With one proxy, 80 runs took 1.02 to 1.18 s, and 1.05 to 1.33 s with the active controller.

## Replay

| Option | Why not |
|---|---|
| Each successor replays | See [failover-by-final-checkpoint](failover-by-final-checkpoint.md) |
| A compute node runs a whole recovery | Votes of sealed nodes need routing to it, and it would act on a cluster state that its controller has not checked against the witnesses |
| A compute node replays, and the controller decides | Chosen. Both requests are functions of the sealed log, so the protocol and its models are unchanged. |

The controller keeps the first log, so a single failover has no further message. A delegate writes under sequences of its own. That lets the controller race it after 2 s: an idle node
that has lost storage shows no symptom. After one failure the controller takes over, so a log that crashes its reader ends at most one compute node. The simulator charges nothing for CPU time or bandwidth,
and shows no gain (0.41 against 0.43 s). The gain at full scale is not measured.

All orphans of one update share an allocator snapshot, which takes 116 ms at 100,000 partitions. Twenty concurrent lookups made 40 reads, and now make fewer than 8. An index of outcomes, built during replay, was not
chosen: a request can be older than the checkpoint, and 60 s of results take too much memory.

## Slow storage

Resigning after 4 s without storage was meant for a controller that is cut off. When storage is slow for all, it discards the running recoveries and adds elections. A standby now takes over only
if its own requests succeed. The first version gave the active controller 2.5 s after the standby's first success, and changed terms at the end of a brown-out; it now gets 10 s after a shared stall.

Resigning had also discarded the five false seals, which is why none took effect. So a seal that waits 4 s for its update is now withdrawn, and reports of peers need 10 s while many logs stall. In
`TestStorageBrownOutCausesNoFailoverAndEnds`, one healthy node was sealed before.

## Real processes

Network namespaces on four cores per cluster; five clusters shared a quiet 32-core machine. The commits ran in turn, and `0af71be` also has the changes of [storage-overload](storage-overload.md). No run had a history
check, and none sealed a healthy node. Seconds:

| Fault | Measure | `f32a016` | `0af71be` |
|---|---|---|---|
| A third of nine storage and nine compute nodes; 4,000 requests/s, storage links of 40 Mbit/s | Longest outage | 3.02, 2.86, 3.15 | 1.85, 1.81, 1.92 |
| One of three zones, with the active controller; 1,000 requests/s | Recovered after | 4.02, 4.20, 3.98 | 1.47, 1.45, 1.50 |
| The same | Worst 5 s p99 of the lost partitions | 4.69, 4.84, 4.66 | 1.58, 1.54, 1.59 |
| The same | That of the others, in a shared pool | 1.64, 1.57, 1.71 | 1.00, 0.98, 1.03 |
| The zone returns | Their highest p99 of a second | 0.10, 0.09, 0.11 | 0.09, 0.09, 0.10 |
| A machine with two of six nodes is cut off from its peers | Until the p99 stays below 0.4 s | 1.75, 1.75, 1.75 | 1.75, 1.5, 1.75 |
| From storage | The same | 1.5, 1.5, 1.5 | 1.75, 1.5, 1.5 |
| From the proxy | The same | 2.5, 1.75, 1.75 | 2.5, 1.5, 2.5 |
| It loses 20% of the packets that it sends | The same | 5.75, 5.75, 11 | 6.25, 5.5, 6.25 |

On a busy machine, the first row was 2.1 to 2.8 s. Before the store's own changes it was 23 s, in one run that was overloaded before the fault. The last row was 7 to 8.25 s in four runs there, and over 14 s in one,
probably because a late timer makes a lossy node count as overloaded.

## Other states that might sustain themselves

| State | Finding |
|---|---|
| An outage lowers arrivals | Starts were cancelled, and the missing completions could block scale-out for 5 minutes. Both are fixed. |
| All nodes and controllers restart at the peak | The new controller started `--min-nodes`, and had to discover the rest from saturated nodes. The cluster state now holds the count. |
| A zone's agents return | Starts waited for their backoff, 23 s in the test. They now begin at once. |
| Ten times the capacity, pool wait limited to 250 ms | Goodput is 89% of the nominal capacity, beside four other clients; normal within 2 s afterwards |
| The same, with one timeout of 1 s for the pool wait and the request | No goodput while it lasts, because each request leaves the pool with no time left. It ends within 3 s after the overload. See the limits in [admission](admission.md). |

## Successors of busy nodes

After a zone was cut off at 400,000 requests/s, goodput stayed near 55% for 12 s while machines were half idle. A few successors had 3 to 5 cores of load, and overload plans came 2 to 4 s apart. By reading, the
outage lowers the survivors' loads, so size decides, and nodes with a few hot ranges look empty. A node with over a third of the target load now gives its hot ranges to the least loaded survivors, and the rest to all by their cores.
A saturated node that refuses requests no longer waits for the raised threshold of the [overload test](overload-test.md). Neither gain is measured.
A new controller knew no load of the failed nodes, so that rule did not apply: see [pool-exhaustion](pool-exhaustion.md).
