# Stalls of earlier runs that were never explained

Subject: Benchmarks and spikes

## Problem

Several runs had a stall whose cause was not found. None kept the evidence to find it now, and most needed separate machines. These are the attempts for 0.6.0, on one shared machine.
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

## The ORM schema

The node was full at about 3,000/s, 7 s before the next ones were ready. Four nodes then completed 5,000 to 6,000 of the 9,000/s, which is near their [capacity](orm-scaling.md) with most commits on several nodes.
The generator's queue grew to 5 s, so goodput was 0 for 30 s, and 29% of the requests were never sent. The check passed, and no node was sealed.
That is the known effect of a saturated cluster. It suggests that the three stalls were backlogs from before the scale-out, but does not prove it.

## Suspicions from reading

- One `SELECT` of about 3,700 got `40001` with the cause `move` under overlapping faults. Its detail was not kept, and it did not repeat. A partition without an owner for 2 s gives that error, as promised.
- `spate health` counts only pending ranges as moving, not a source that keeps its routes closed. No trigger was found.
- Four behaviors are deliberate, and the guides state them: a second period with the same times replaces the first; a spread key is divided again only after the node count has grown by half;
  a partition stays for 15 s where a command has put it; a paused node counts against its agent for a minute.
