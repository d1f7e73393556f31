# Requesting nodes in the first half second

Subject: Balancing and autoscaling

## Problem

A ramp of 4,400 requests/s each second saturates four cold nodes after 8 to 10 s, and a node takes 10 s to start. The autoscaler asked 3 to 4 s
after the ramp began. It watched completions, so it needed long windows and a dozen guards to tell a ramp from a backlog.

## Design

Nodes count arrivals, including those that proxies hold or refuse. One estimator, four buckets that must each rise, runs on windows of 0.4 to 6.4 s.
Four buckets of 100 ms cannot tell a ramp from a short rise, so starts are cheap to undo: those that are not needed 2 s after a rise has ended are
cancelled. A window may add at most 40 nodes for each second of its length.

Theil-Sen was considered and not built. On five buckets that hold a step, its median slope is well above zero, so it needs the same test of every rise.

| Source | Time from the ramp's start to the request |
|---|---|
| Policy simulator, ten seeds | 0.4 s in eight, 0.5 and 0.6 s |
| One machine, first version | 0.4 s |
| Its heartbeats, replayed with the final version | 0.6 s |

In that recording two consecutive reports are level by chance. A trigger on any significant excess would fire at 0.4 s, and on every step and stall too.
The heartbeats in `testdata` were recorded by a temporary print in `Tracker.Observe`.

## What failed on real clusters

Single runs, of a ramp from 3,000 to about 100,000 requests/s in 24 s.

| Evidence | Cause | Change |
|---|---|---|
| 35 nodes, the maximum, for 10 cores of load | Growth was priced at 185 µs, the cost on cold saturated nodes; it was 90 µs later. The steepest of five windows was taken. | The lower quartile of the cost; a shorter window counts only if it is four times as steep |
| Seven batches in 18 s, each with its pause | Nodes were added whenever the forecast was a tenth too high | A batch covers up to half the cluster |
| 13 nodes requested as the first backlog drained | Full connection pools delay arrivals too, so the slope tripled | After 13 s, a ramp's slope is bounded by its mean. Unit test: 93 nodes became at most 18. |
| 11 to 13 nodes started in three of three runs when the base load began | Clients take a second to reach their rate, and an idle node's cost per request is high | Growth is at most 30 times the usual rate |
| Nodes were added while goodput fell | Rising arrivals were taken as proof that the last batch had helped | Only completions count |
| In two of three runs, 4 nodes were requested 4 s late; worst windows of 328 and 437 ms against 242 | With less overhead in the nodes, *u*² priced a request at 44 µs at low load, against 110 µs at 38,000/s. The forecast stayed just below the threshold. | Below half the target utilization, growth is priced up to twice as high |

The first two changes were measured together, on one machine with a start delay of 5 s: two batches, 18 one-core nodes for 6 cores, and a worst 5 s
p99 of 102 ms. The two other runs of that sitting (101 and 212 ms) do not count, because the false start of the fourth row had added their nodes early.

## Ablation

`scripts/ablate-policy`, 30 nodes at the peak.

| Mechanism | Trace | With | Without |
|---|---|---|---|
| Trend | Ramp | 3% delayed in the worst 5 s | 99% |
| Every bucket must rise | Step | 21 starts | 108 |
| No trend while arrivals are behind | Stalls, five seeds | 0 starts | 282 |
| Cancellation | A rise of 1 s | About 50 node-seconds | 19 nodes for 5.5 min, and 966 moves |
| Completions must rise | One full machine | 48 nodes | 240, the maximum |
| Large batches | Ramp | 38 nodes, 3.1% | 35 nodes, 3.8% |
| The count grows as fast as the load | Ramp | No difference | |
| Rescaling peaks after a scale-in | Spike | No difference | |

The last two stay on other evidence. On two-core machines the first forecast was 6.6 cores, or 9 nodes, where 13 were needed 10 s later; the simulator has no
cold caches. Rescaling comes from the real scale-in in [balancing](balancing.md).

## Wrong guess

Arrivals were expected to make the guards against backlogs unnecessary. They remove the backlog inside the cluster, but not the one in the clients.

## An outage that the controller did not see

A fault test pauses the controllers for 10 s while a node is dead. After the failover the clients' backlog arrived within half a second, and the autoscaler
doubled the cluster. Its test for a backlog looks for a dip in arrivals, and its history had no observation of the dip. It now extrapolates only after it has
observed for 3.2 s, and cancels no start until then.

## The late run

One rehearsal in three requested nodes 3 s late. Its log shows the first request at a forecast of 3.5 cores, exactly the threshold, and the trend long established. At 3,000 requests/s the
estimate *u*² is the square of a number that is mostly overhead: the same ramp was forecast at 13.1, 6.6 and under 3.5 cores. A correction factor cannot repair that, and faster nodes make it worse.

| Option | Verdict |
|---|---|
| Extrapolate CPU time, not its square | At the threshold again once nodes are twice as fast |
| Double the cluster whenever the rate will grow tenfold | Also for 100 to 3,000 requests/s |
| **On nearly idle nodes, price a steep ramp at no less than 150 µs a request** | Chosen. The decision depends on the slope and the cores. The test runs it with measured costs from 1 to 128 µs. |

Random arrivals were a second cause. Of 600 simulated ramps:

| Test for a trend | Later than 0.5 s |
|---|---|
| Every bucket rises, and the last exceeds the first by four deviations | 133, some over 0.7 s |
| At the onset, compare with the baseline, and let one bucket be level | 33 |
| Count the noise of the last bucket only | 8, all within 0.6 s |

Four buckets cannot tell such a ramp from a step of a third, so zero is out of reach without more false starts. The recorded spike is now detected at 0.4 s, not 0.6. One run on separate machines
requested nodes at 0.4 s, and had one false start before that: two nodes for 3 s.

## Takeover in a ramp

With the controller killed 7 s into a ramp, its successor had no trend for 3.2 s. Its averages of ranges started at 0, and it took the four nodes for new ones. A standby now gets the demand history in each reply to
its heartbeat, averages are divided by their coverage, and a node that reports load is not new. These have unit tests; the run was not repeated.

## Stalls, short ramps and missing nodes

The first row was reverted, and the next section replaces it. An independent tester (a model) found that it delayed a ramp after a dip by up to 1.2 s, and reached 49 of 54 nodes with a dip each second.

| Fault | Change | Before | After |
|---|---|---|---|
| After a step, the baseline is still low, so the end of a stall looked like a ramp: 146,000/s forecast at 6,000/s | In a window that contains a backlog, the slope must explain all arrivals since the stall began | Starts in 36 of 40 random stalls | 0 |
| A rise to 30,000/s in 5 s kept its starts, because the longest window still showed it | A rate that is level for 1.6 s begins the wait for cancellation (`bca062f1`). **Removed:** an independent tester (a model) found that the onset of a ramp counts as level too, so a median of 15 starts were cancelled in a simulation; a ramp in steps of 3 s lost 136 starts instead of 3 (`TestRampCancelsNoStart`) | 36 nodes | 9 with the rule, so 36 again |
| Completions had to rise after a scale-out whose nodes had not arrived | They are compared only after those nodes serve | With starts of 60 s, the target stayed at 26 | It follows the load |

Of 600 ramps, 598 request nodes within 0.5 s. A ramp soon after a stall was first up to 1.5 s late, until the limit ended with the backlog's peak; it then took at most 0.35 s on our traces, but up to 2.5 s on a tester's.

Unchanged: with starts of 60 s the overload lasts 63 s. A rise of 8 s keeps 20 nodes for 9. When new nodes release full client pools, the rise is still extrapolated: 197 nodes for 112.

## Stalls, second attempt

A rise counts as a backlog only until the arrivals since the stall have made up for it, or the rate has been at its old level for 0.3 s. The slope is never scaled, and the longest window always counts.

| Trace | Before | After |
|---|---|---|
| Starts in 40 random stalls, after a step from 600, 5,000 or 6,000 to 6,000 requests/s | 34, 36, 19 | At most 1 each |
| First request for nodes in `short-dip`, `deep-dip`, `long-dip`, `periodic-dips`; mean of 20 seeds | 0.51, 0.91, 1.25, 0.66 s | 0.52, 0.97, 1.32, 0.66 s |

Those traces follow the tester's description; its own were not kept. Without the rule for a settled rate, and with a margin of three deviations, the delays were 0.1 to 0.4 s longer. The normal rate after a backlog was
first taken for another stall, which delayed one ramp of 40 by 2 s.

The loss of a zone is no stall, and its backlog was extrapolated to 1,065,000 requests/s at a steady 400,000. A rise below 1.75 times the usual rate is now ignored for 13 s after an outage that interrupted no ramp. That has only a unit test.

## Full client pools

Pools hide demand only once they are full. While they fill, arrivals show all of it, so the peak at the onset of a saturation stands for the demand until it ends, and bounds the backlog afterwards. That applies only to a fourfold step:
in a ramp the peak would be out of date, and would hide the trend. Queue delay was rejected as a measure, because any lasting overload fills the queue.

| `policysim -nodes 112 -partitions 512`, three seeds | Overloaded, without / with | Starts |
|---|---|---|
| `full-pools` | 22 to 27 s / 16 s | 580 to 1,389 / 100 to 113 |
| `sudden-full-pools` | 23 to 27 s / 17 s | 491 to 844 / 100 to 108 |

Of those 16 s, 10 are the start, about 2.5 the detection, and the rest the clients' backlog of 5 s.

## One node under 900 pgbench clients

Staying on one one-core node was right. With `select-only@9` and `simple-update@1` at scale 10, it served 17,900 transactions/s at a load of 0.32. Three pinned nodes, of which the allocator used two, served 16,800.
A read took 42 to 43 ms in both, so latency limits those clients. One run of 15 s each, on a busy machine.

## A step before the ramp

One of three spikes on separate machines requested its first node after 2.9 s, and had requested 8 after 4.4 s. Its load had started 10 s before the ramp. The bound on the slope of a long ramp took that step for
the ramp's first part: the logged forecast of 28,394/s at 10,881/s is the bound of (10,881 − 3,000) / 6.4 s over 14 s. The bound begins about 0.6 s into the ramp, or earlier by noise, so only a later detection
meets it. The log does not show why this one was late. The bound is now skipped for the first scale-out after a step.

| `TestEarlierStepDoesNotBoundSlopeOfRamp`: longest time until 10 nodes are requested, of 20 seeds | Before | After |
|---|---|---|
| Random arrivals | 3.9 s, also without the rules for stalls | 0.5 s |
| An outage 5 s before the ramp | 3.9 s | 0.6 s |
| The count is pinned for the ramp's first 0.9 s | 4.0 s | 0.9 s |

Skipping it for later scale-outs too started 34 nodes on the recorded spike, against 21: one noisy slope of a short window is enough. A ramp without an earlier step has no such bound in its first seconds.

Unchanged: the same run forecast 726,000 and 871,000/s at a steady 367,000, each about 1.5 s after a hot shift had saturated one node. The 15 and 22 starts were cancelled within 2.4 s, before any served. Treating one
saturated node as an outage was rejected, because it would hide slow ramps for 13 s each time.

## Rules and thresholds of 0.5.0

The autoscaler extends the trend of arrivals over the measured node start time plus 3 s, and starts nodes when that forecast exceeds
the target by a tenth. After 6.4 s of a ramp it starts them at the target, and for a third more growth. A trend is a rise in each quarter of a window of 0.4 to 6.4 s, beyond noise and above the rates of the last
50 s. Large steps, backlogs, the end of an outage and the start of a load on an idle cluster are not extrapolated. On nearly idle nodes, the requests
of a steep ramp count as at least 165 µs each. A trend is extended no further than it has been observed, or than twice the start time.
Load that rises without more requests counts after 3 s. If a step fills the clients' connection pools, its first peak counts as the demand. A standby controller copies the last 50 s of demand
four times a second, and continues the forecast when it takes over.

If the rise has ended for 2 s, the starts that are no longer needed are cancelled, but not during an outage or while failed nodes are being replaced.
For 13 s after an outage, the cluster grows by at most a quarter unless arrivals nearly double. A new controller keeps the node count of its predecessor, unless the cluster was stopped for longer than the scale-in delay. If new nodes have not raised completions by a
tenth, no more are added for one scale-in delay. An instance that has not registered after twice the start time plus 5 s gets a
substitute, and is stopped after a minute or more. Each such stop doubles that time, up to 16 minutes, until a start succeeds.

The caches also set a least node count: the indexes of the sorted files may take a third of them. If full caches miss more than once per request
and 500 times per second and node for a minute, half as many nodes are added. They stay for an hour or until the request rate halves,
unless they fail to lower the misses by a tenth.

It removes nodes after 1.1 times the scale-in delay, down to what the peak of that period needed. They drain
together, finish every transaction that has not been idle for 5 minutes, and are sealed and stopped, about six a second. No drain starts while load
rises or a node is unhealthy, and draining nodes resume if load returns.

### Simulated figures

The policy simulator models CPU load, queues, bursts, remote operations and one contended row, but no caches or storage. *Delayed* is
the share of requests that waited 50 ms for a queue, a handoff or that row. The peak load needs 30 one-core nodes, which start in 10 s:

    go run ./internal/controller/policysim -nodes 30 -partitions 1024

| Trace | Delayed | In the worst 5 s | Nodes, peak / final | Moves | Returns within 60 s |
|---|---|---|---|---|---|
| Steady, 10 min | 0% | 0% | 30 / 30 | 0 | 0 |
| 133 times in 90 s and back, shifting hot show | 0.27% | 1.8% | 32 / 4 | 2,497 | 0 |
| 37 times in 24 s | 0.17% | 4.0% | 34 / 34 | 958 | 0 |
| 1 s of that ramp, then quiet | 0% | 0% | 4 / 4 | 0 | 0 |
| Hot show shifting every 5 s | 1.6% | 1.7% | 30 / 30 | 870 | 0 |
| A stall and its backlog every 20 s | 0% | 0% | 30 / 30 | 0 | 0 |
| Nine times the load at `--max-nodes` | 100% | 100% | 30 / 30 | 0 | 0 |
| Twice the load at `--max-nodes`, node speeds varying by 30% | 5.3% | 14% | 30 / 30 | 109 | 0 |
| Three small tables with a contended row, on three nodes | 0.92% | 11% | 4 / 4 | 3 | 0 |

In 600 simulated ramps from 3,000 requests/s with random arrivals, nodes were requested within 0.5 s in 598, and within 0.6 s in all. The rise of 1 s cost 23
cancelled starts. A rise that lasts until its nodes have started keeps them for the scale-in delay. `scripts/ablate-policy` runs the simulator and the unit tests
without each of the main mechanisms.

Larger simulated clusters, with 8,192 partitions; one run each, and plan times from a busy machine:

| Flags of `policysim` | Result | Heartbeats at most | Plan, median / longest |
|---|---|---|---|
| `-trace spike -nodes 110 -max-nodes 300 -target-utilization 0.07 -duration 100s` | At 400,000/s, 300 nodes have a third of the mean load 39 s into the ramp. With that target, the quiet load already needs more than 4. | 3.7 MB/s | 4 / 47 ms |
| `-trace spike -nodes 300 -duration 17m` | 309 nodes at 1,000,000/s, and 4 again 11.3 min after the load falls | 12 MB/s | 5 / 62 ms |
| `-trace ramp -nodes 1000` | 1,034 nodes for 3,500,000/s after 27 s | 68 MB/s | 5 / 72 ms |

The last two ramps overload the first nodes before new ones start.

This test pins a cluster on one machine to 300 processes, with 8,192 partitions and 300 checked requests/s. It then kills 30 of them and pins the count to 4:

    go test -tags faults ./internal/e2e -run TestMeasureScaleOutAndIn -v -timeout 40m -scale-nodes 300 \
      -scale-start-delay 2s -scale-kill-count 30 -scale-in-at-once

In one run on a busy 32-core machine, which precedes the current log protocol, all nodes served after 4 s and had their share after 7 s. The 30 failovers took 1.4 s. No request failed, and the worst 5 s window had a p99 of 744 ms.
