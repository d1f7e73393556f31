# Stalls of earlier runs that were never explained

Subject: Benchmarks and spikes

## Problem

Several runs had a stall whose cause was not found. None kept the evidence to find it now, and most needed separate machines. These are the first attempts for 0.6.0, on one shared machine.
A smaller run that passes does not rule a stall out, and no test can assert a symptom that does not show.

| Observation | Attempt | Result |
|---|---|---|
| [One of 300 nodes stayed overloaded for 12 s](full-scale-tail.md) | Quick shifts of the hot show | The symptom showed, and is [fixed](../bugs/cluster/hot-shift-waits-for-split-backoff.md). That it was the cause is inferred. The two takeovers of that run did not show. |
| [A node's log stalled, and its seal took 2 s](full-scale-tail.md) | An independent tester (a model) paused one to three storage nodes under nine compute nodes, in eight patterns | No seal |
| [39% completed after a controller was killed in a ramp](full-scale-runs.md) | A ramp to 16,000/s from one node, with the controller killed as three more joined | All 488,400 requests completed, with a worst window of 88 ms |
| [Six slow mass handoffs](mass-handoff.md) | None: it needs 35 million rows and a quiet machine | Unknown |
| [Three stalls of the ORM schema](orm-scaling.md) | A ramp to 9,000/s from one to at most four one-core nodes | A stall of the same form, see below |
| Healthy nodes were sealed in [the first spike](first-spike.md), and one when a cut healed | [The detector has changed since](failure-detection.md); `sim.TestControllerThatWasCutOffSealsNobody` | No seal in that test or in the two ramps, at a load average of 34 |
| [A storage stall of 3 s](slow-replica-groups.md) | None beyond those of that entry | Not reproduced |
| [Ageing at 110,000/s failed 0.9% of the requests](night-rehearsal.md) | None: one machine cannot serve that rate beside other work | Unknown; saturation has that effect |

## A second attempt, by mechanism

The first one repeated loads. This one injected the suspected causes, mostly in the simulator. A symptom that shows here has a test, but that does not prove the cause of the original run.

| Observation | What ran | Result |
|---|---|---|
| 39% completed; a p99 of seconds on hosts that withhold CPU time | One node with a half, a quarter or a tenth of its core, with and without a controller's death | [Shows](../bugs/cluster/starved-node-keeps-too-much-load.md) at a tenth, also without that death |
| One of 300 nodes stayed overloaded for 12 s | Over 70% of 500 requests/s on one of eight nodes, with the active controller killed after 1 and 3 s | Does not show: the worst second's p99 was 883 ms. Only the starved node stayed overloaded. |
| Two takeovers in that run | Twice each: the active controller paused for 0.4 or 1 s; its link delayed by 0.2 or 0.4 s; storage delayed by 1.5 or 4 s | Only the pauses of 1 s caused takeovers, as designed, and the p99 stayed at 50 ms. Whether the real controllers paused is unknown. |
| 3.6 s after the pause of an owner | The pause of an overloaded node | [Its heartbeat timeout shows](../bugs/cluster/paused-overloaded-node-is-replaced-late.md), but not its slow recovery |
| A seal of 2 s | Slow requests of one node, or for the objects of one log | [Shows](../bugs/cluster/seal-waits-for-slow-log-puts.md) if only that log's PUTs are slow |
| The ORM schema's stalls; the failures of the ageing; late requests after a zone's loss | A ramp, a pinned size and a zone cut, with nodes that take 10 s to start | [All three show](../bugs/cluster/backlog-in-client-pool-ends-goodput.md) |
| A healthy node was sealed when a cut healed | Both controllers and 2 of 14 nodes cut off from everything else for 6.5, 10 and 13 s, with TCP's backoff; 12 seeds | Does not show: no seal in 36 runs. The first spike's seals were not tried again. |
| All of 300 nodes had load only after 123 s | `policysim -nodes 50 -max-nodes 300 -target-utilization 0.03`, traces `on-sale`, `cold-nodes` and `steal`; 8 runs | Does not show: all had a third of the mean load 25 to 35 s into the ramp. It models the policy, not the processes. |
| Six slow mass handoffs | Real processes on six and on two CPUs | [Shows on two](mass-handoff.md#open-six-slow-runs) |
| A storage stall of 3 s | 18 nodes of the built-in store in one process | [Shows](slow-replica-groups.md#the-stall-of-seconds-185-to-187) with an unresponsive group and leader changes in two others |

## The ORM schema

The node was full at about 3,000/s, 7 s before the next ones were ready. Four nodes then completed 5,000 to 6,000 of the 9,000/s, which is near their [capacity](orm-scaling.md) with most commits on several nodes.
The generator's queue grew to 5 s, so goodput was 0 for 30 s, and 29% of the requests were never sent. The check passed, and no node was sealed.
That is the known effect of a saturated cluster. It suggests that the three stalls were backlogs from before the scale-out, but does not prove it.

## Suspicions from reading

- One `SELECT` of about 3,700 got `40001` with the cause `move` under overlapping faults. Its detail was not kept, and it did not repeat. A partition without an owner for 2 s gives that error, as promised.
- `spate health` counts only pending ranges as moving, not a source that keeps its routes closed. No trigger was found.
- Four behaviors are deliberate, and the guides state them: a second period with the same times replaces the first; a spread key is divided again only after the node count has grown by half;
  a partition stays for 15 s where a command has put it; a paused node counts against its agent for a minute.
