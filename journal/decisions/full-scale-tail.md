# The tail at 400,000 requests/s

Subject: Benchmarks and spikes

## Questions

One machine with 32 cores carries the spike to 100,000 requests/s, with worst windows of 93 to 318 ms. At 400,000/s the servers and generators alone need 110 cores.
There `f32a0160` had worst windows of 1.3 to 2.0 s, and no local run has reproduced them: the hot show is a quarter as large, and loopback has no round trip or packet cost.

1. What do the slow requests wait for at that rate: in the ramp, at a hot shift, and in between? Requests now record their time by cause.
2. Does the loss of a zone at the peak still collapse the cluster? The local reproduction never showed the 46 s outage, so its passing proves little.

The smallest cluster for that rate has 53 machines and 384 cores: the last run left 40% of its compute and client machines idle, and 68% of its storage machines, which are now 18 in place of 21.
One spike answers each question.

## First cluster, `cfa8600e`

300 million rows in 8,192 partitions; both runs shared that load. The check of their 104 million requests passed after every compute node was killed. Hosts stole 10 to 16% of all CPU time, and half of some machines for minutes.

| | Run 1, peak of 95 s | Run 2, until the cut in second 112 |
|---|---|---|
| Worst window, ms | 5,017 | 515 |
| Median window at the peak, ms | 354 | about 170 |
| Nodes | 34 | 38 |
| Server CPU per request at the peak, µs | 163 | |
| PUT/s at the peak; moves | 4,800; 11,146 | |

**The tail is that of the slowest node.** In run 1, one of the first four nodes was on a machine that lost half of its CPU time. It saturated at about 7,000 requests/s while the other three had room, and got no relief:
load was estimated from CPU time, so it looked idle. It and two or three like it had nearly all the time of requests above 250 ms, and 70% of that time was spent at proxies, waiting for their credit.
Run 2 used the same machines, but that host had calmed down. Its worst seconds were those in which a new, cold node received its whole share.

Without a slow node or a move, 3.4% of the requests took 100 to 250 ms. Mean milliseconds by cause, in seconds 104 to 111 of run 2:

| | Log | Network | Participant's log | Credit | Admission | Network to participant | Participant's release | Proxy | Prepared writer | Cache miss |
|---|---|---|---|---|---|---|---|---|---|---|
| Under 100 ms | 39 | 8.6 | 4.3 | 0 | 1.0 | 0.8 | 0.9 | 1.3 | 1.5 | 0.5 |
| 100 to 250 ms | 38 | 21 | 20 | 9.4 | 8.2 | 7.9 | 7.6 | 3.9 | 3.1 | 0.3 |

**A zone's loss no longer collapses the cluster.** The cut removed 12 of 38 nodes, 6 of 18 storage machines and the active controller for 45 s. All 12 were recovered after 2.7 s.
Goodput was below 30% from 2 to 6 s after the cut, about 55% until 13 s, 92% from 20 s, and 100% by 35 s. The orphans had gone to a few successors, which were offered 3 to 6 cores of work while their machines were half idle.
The last 8% was the backlog of one generator, whose own machine lost half of its CPU time.

### Wrong guesses

- Hot shifts were expected to be the worst windows. On healthy nodes they cost 200 to 300 ms for one second; they were bad only where a piece went to a slow node.
- Cache misses and prepared writers were the suspects for the steady tail. Together they are 3% of it.

## Questions for a second cluster

The allocator now balances by the cores that a node really gets, and spreads orphans over all survivors. That was developed on a replay of the recorded steal time, since one machine cannot give its processes different hosts.

1. Does it remove the slow node's tail on real hosts, and what is the worst window then?
2. Does the controller keep up with copying all logs into the history, which is new and on by default? From 3,000 requests/s that extrapolates to 29 MB/s on one machine.
3. Does goodput return sooner after a zone's loss?

Its first run used half as much CPU again per request, and every PUT was slower. That raised a fourth question, which only the old build on the same machines answers: is that the code or the hosts?

## Second cluster

One run of each build, each on a new load with the same seed. Neither was checked. **They do not compare as results:** in the first, one of the 12 generators missed its start, because 30 s were too few for its logins, so the peak was 367,000/s.
In the second, two generators' own machines saturated.

| | `53ba87f9`, 367,000/s | `cfa8600e`, 400,000/s | `cfa8600e` on the first cluster |
|---|---|---|---|
| Compute CPU per offered request, µs | 172 | 173 | 103 |
| Nodes | 62 | 65 | 34 |
| Slots whose PUTs take over 54 ms | 10% | 49% (a twelfth of the nodes) | 3 to 5% |
| Completed | 100% | 97.0%; 99.9% on the ten other generators | 100% |
| Worst window, ms | 1,255 to 1,873 by generator, at a hot shift | Infinite | 5,017 |

So it was the hosts: the same build needs 1.7 times the CPU time on them. A figure from one cluster says little about another.
The active controller kept up with the history, on 1.6 cores for both controllers against 0.9 without it.

In the first cluster's samples, 18 of 21 backlogs near the peak coincided with a garbage collection of a node that already used 1.4 to 1.8 of its 2 cores. Nothing was changed for that.

## Questions for a third cluster

Questions 1 and 3 of the second cluster are still open, and no history at this scale has been checked since blobs, the new cache policy and early replies were added.
One spike answers each. It has 14 client machines, since 12 saturated on slow hosts.

## Third cluster, `d8a62b28`

Both runs shared one load. The check of their 114 million requests passed after every compute node was killed.

One of the first four nodes again lost up to half of its machine. It was relieved before the ramp, and the worst window was 515 ms in place of 5,017. These are single runs on different hosts.
Moves rose from 11,146 to 16,044, where the policy simulator had predicted fewer; they now continue at the peak, 25 a second. The windows above 350 ms had three causes:

| Seconds | Worst window, ms | Cause |
|---|---|---|
| 20 to 21 | 494 | The first four nodes saturate at 50,000/s, just as the new ones arrive |
| 97; 120 | 370; 389 | New nodes queue while cold; cache misses after a hot shift |
| 148 to 150, 180, 216 | 515, 440, 349 | Requests wait for the credit of the same three or four nodes (99, 62, 84, 95) for over a minute, with no move in the worst seconds. Why they were not relieved is unknown. |

**The zone cut was worse than on the first cluster.** It removed 14 of 42 nodes, which were recovered after 3.5 s, and no healthy node was sealed. But from 4 to 40 s after the cut no request completed within 1 s.
Four survivors (141, 129, 135, 116) had most of the waiting time for 12 s, while their machines were half idle, so spreading the orphans did not level the load. By inference, their requests filled every client's pool.
The backlog reached 20 s, and the 57 nodes then drained it at about 0.7 s per second. Whether the new placement, the new cache policy or the hosts made the difference was not isolated.

Next: refuse a saturated node's requests early enough that they cannot hold the pools; add headroom for the first nodes; find why a node with recurring credit waits keeps its load.

## One machine

`scripts/run-spike --lead 5s --duration 30s --tail 1s`, in turn on 32 idle cores; every run was checked. The host withheld 67, 5 and 89 s of CPU time from the first build, and 20, 3 and 39 s from the second.

| | `eecebab2` | `309e2b24` |
|---|---|---|
| Worst window, ms | 174, 145, 156 | 95, 81, 108 |
| Moves | 1,243, 1,058, 1,210 | 744, 706, 809 |
| CPU per request, µs | 177, 163, 177 | 172, 168, 172 |
| PUT/s at the peak | 3,679, 3,553, 3,679 | 4,420, 4,317, 4,450 |

## Question for a fourth cluster

The third cluster's samples show that the unrelieved nodes shared machines: 99, 62, 84 and 95 ran on one. Above five busy cores of eight, a machine added 9 to 19 ms to every round trip, with no stolen time.
What remains of the tail with one node per machine, the paced first handoff and smaller loads of hot pieces, and where does a node's CPU time go on a real network? One machine has neither tunnels nor that many peers.
One unchecked spike with profiles answers it, on the same number of cores as before: 48 compute machines of four.
Its last 55 s have a zone cut, to see whether early refusal and the orphans' true loads keep the clients' pools free.

## Fourth cluster, `e6c1518d`

One unchecked spike, with profiles from second 132 and the zone cut from second 191 to 231.

| | Third cluster | Fourth |
|---|---|---|
| Nodes at the peak; per machine | 44; up to 4 | 38; 1 |
| Windows at the peak, ms | 160 to 515 | 136 to 365, mostly about 160 |
| First handoff, ms | 494 | 288 |
| Hot shifts, p99 of the first second in ms | 199 to 604 | 141 to 399 |
| Worst window of the ramp, ms | 494 | 645 |
| CPU per request, µs | 190 | 180 |

The ramp kept 21 nodes until 245,000 requests/s. Two saturated, new nodes came three at a time, and each was overloaded in its first 2 s. Moves continued at 90 a second through the peak, partly in answer to one-second backlogs
that [heap growth and collections](huge-pages.md#populating-ahead-of-the-heap) caused.

After the cut, goodput was 70% at once, 26% in the fourth second and 88% in the tenth. It then fell to 35% while 46 cold nodes arrived, and reached 99% only after 37 s.
Some of those nodes ran three to a machine of four cores.

## Question for a fifth cluster

Do the earlier scale-out, the populated heap and the cheaper requests bring every window below 250 ms, and does goodput return within 20 s of a zone's loss? One spike with a cut at its end answers both.

## Fifth cluster, `776061ed`

One unchecked spike on 41 nodes. The first handoff fell to 104 ms, and hot shifts stayed below 270 ms in their first second. The worst windows were 483, 274 and 246 ms.
Each was a [collection](huge-pages.md#what-a-collection-costs) on a node that already used 1.4 to 1.55 cores, where the mean was 1.1. A request still cost 180 µs, although allocations had fallen by a third.

After the cut, goodput was 50% in the third and fourth seconds, 60% in the fifth, 88% in the eleventh and 99% from the 23rd.

## Question for a sixth cluster

With shorter sweeps and level nodes, is every window below 250 ms in three checked spikes? No figure of this size has had three runs. A fourth run has a zone cut. The checker has memory for two runs, so they use two loads.

## Sixth cluster, `595e7e3c`

Its hosts were slower: 217 µs per request against 180, and 13 to 17% stolen time against 8%. The table has the seventh cluster as run 3.

| | Run 1 | Run 2 | Run 3, until its zone cut |
|---|---|---|---|
| Compute machines; nodes | 48; 55 | 64; 51 | 57; 50 |
| Completed | 100% | 100% | 99.999%, the cut included |
| Worst 5 s p99 of any class, ms | 2,801 | 2,105 | 3,592 |
| Its likely cause | Two nodes on one machine | A stalled node was replaced | One load generator fell behind |
| Median window at the peak, ms | 444 | 190 | 229 |
| Server CPU per request at the peak, µs | 217 | 216 | 224, the cut included |
| PUT/s at 3,000/s; at the peak | 687; 5,537 | 684; 5,666 | 666; 5,184 |
| Check, after every compute node was killed | Not run | [Failed, probably from clock skew](../bugs/transactions/reads-from-the-future.md) | Passed |

- The first run grew to 55 nodes on 48 machines. The nodes with most of the waiting time were about as many as those that shared a machine, and those machines were under 20% idle. The worst window began as the 49th node started.
- We added 16 machines and loaded again. The median window fell from 444 to 190 ms. In second 113 one node's log stalled, for an unknown reason, and its seal took 2 s; that made the worst window 2,105 ms.
  The others above 400 ms were the first four nodes at 50,000/s (450), and seconds 94 to 101 (771), mostly in the network.
- Its check [failed](../bugs/transactions/reads-from-the-future.md). We had scheduled the release of the machines right after the check, without copying its output, and so lost the evidence. The third run and the zone cut were dropped.

## Question for a seventh cluster

The sixth cluster's check failed on reads that no concurrent commits explain, and its histories were lost. Is that the product, or client clocks more than 50 ms apart? One spike with a zone cut, with the clocks' offsets measured, answers it.

## Seventh cluster, `595e7e3c`

The check of 79 million requests passed, with a zone cut and after every compute node was killed. The clients' clocks drifted from 36 to 58 ms apart in ten minutes.

Hosts withheld 17 to 29% of the client machines' time around the worst window, 3,592 ms. In second 110, one generator had a p50 of 3 s, and the other 13 a p99 of 110 to 197 ms; the proxies saw almost no waiting.
Other windows reached 712 ms in second 43 and about 1,100 ms twice.
After the cut, goodput was 0 to 30% for three seconds, against 50% on the fifth cluster, and 99% after 26 s.

So three runs of the final build miss 250 ms by far, each for another reason, and all on worse hosts than the 483 ms of the build before. Whether the levelling, the shorter sweeps and the populated heap help at this size is **not established**.
What remains, by size:

1. One stalled or starved machine. With 50 nodes, each has 2% of the requests, so any stall of 2.5 s in a window sets its p99. A seal must begin and end sooner, or requests need another way.
2. The first four nodes, which still saturate at 45,000 to 50,000/s on slow hosts.
3. Cold orphans after a zone's loss.

Hosts vary more than builds do. The next comparison should run both builds on one cluster, in turn.

## Question for an eighth cluster

Is the spike faster than in 0.4.0 at all? No two builds have run on the same hosts, and hosts differ more than builds do. One machine reaches only a quarter of the rate.
Both builds get their own store on one cluster of the seventh's size, and the same generator. They run three spikes each, in turn, with a check of each build's histories at the end.

## Eighth cluster, `5d6b2438` and 0.4.0

[The manual](../../docs/reference/full-scale.md) has the six runs. These hosts were the worst so far: they withheld 11 to 17% of the compute machines' time at the peak, over 20% of the storage machines', and about 60% of one client machine's.
The cluster stood idle for about 20 minutes between the loads.

- The new build was better in each pair, and both were far from 250 ms. 0.4.0 had reached 1.3 to 2.0 s on other hosts, and here it never completed a spike.
- We reused each load, to save time. That was a mistake for the comparison with earlier clusters: the second and third runs started with up to 12,800 partitions and the files of earlier sales, and each was worse than the one before.
  In the third, the first four nodes queued from 10,000 requests/s on, and reached a p99 of 6.8 s before new nodes came.
- All failed requests of the new build's third run were those of the starved generator.
- The generators' clocks ended up to 216 ms from each other. With measured offsets, both checks of 198 million requests passed, with a bound of 5 to 6 ms per request in place of the former 50.

## Questions for a ninth cluster

No run has held the peak for 5 minutes, returned to four nodes, or met the three failures of the design at 400,000 requests/s, and none of the current file format had more data than its caches.
One night on 200 GB and one further peak answer that. 200 GB needs 45 storage machines for their disks. 2 TB would need 345, and is left out because the tail misses its bound on far less data.
The same machines then show whether the autoscaler reaches 300 nodes and returns, which one machine cannot do under this load.

## Ninth cluster, `0c8c1a66`

[The manual](../../docs/reference/full-scale.md#a-whole-night) has the figures. These hosts withheld about 7% of the time. It had 487 cores, and the eighth 442.

- The worst window, 980 ms, came 167 s into the peak. One node, 67, had 42% of the slow time, as waits for its credit, before a hot shift added moves. It had such waits in the next run too. We did not find out why.
- The windows of 540 to 730 ms, at seconds 187 and 207, had almost no slow time at the proxies. One client machine was then losing 4.6 to 4.9 of its 8 cores.
- The first four nodes again queued from 40,000 requests/s on: 464 ms. After the night, their caches were worse and it was 1,052 ms.
- The paused owner cost 3.6 s, against about 1 s on one machine: 1.5 s of heartbeat timeout, which is the value for a busy node, 0.5 s for the seal, and 1.5 s for the recovery. All three grow with load.
- The storage machines ran low on disk, so the controller shortened the history, as designed.

We had expected 200 GB to be worse than 22 GiB, and it was the best checked run of these builds. The hosts again mattered more than the data.
What remains, by size: the 3.6 s of a failover at the peak; one node that queues and is offloaded late; the first four nodes; a request's 211 µs.

### 300 nodes

Growth was fast, but the hot shift at second 60 left node 171 with 99% of the slow time for 12 s, nearly all of it waiting for credit. Why it was not offloaded is unknown, and so is why the controllers took over from each other twice near the peak.

The second half of the run failed. Its `restart-controllers` event was to restore the default target, but on both control machines a restarted controller exited with `address already in use` for its monitor port.
That had not happened on loopback. Probably `kill_processes` returns once a process's command line is gone, which precedes the closing of its sockets; the script is not fixed. So no controller ran. The cluster still had 300 nodes 8 minutes later, when we ended the run, and the check then timed out after 95 s without output.
So neither the scale-in nor the answers of this run are verified. We should have read the event's log at once instead of waiting.
