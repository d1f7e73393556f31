# Two slow replica groups, and the other stalls of the eighth cluster

Subject: Log, fence and freshness

## Problem

The first spike of `5d6b2438` on the [eighth cluster](full-scale-tail.md) had a worst window of 1,958 ms. In seconds 94 to 101 and 185 to 187, nearly all nodes waited for their logs at once, although
[the ring](quorum-ring.md) bypasses a slow server. Single nodes also had seconds of credit waits on half idle machines. The diagnosis comes from that run's samples and logs.

## The logs

No single machine caused it. In the median second of the peak, 5 of the 18 storage machines lost 30% or more of their CPU time. The store's three zones make 6 groups of 3 machines, and each group holds 3 shards.
A group bypasses one slow member, but not two. Mean latency of log requests at each group's machines, in ms:

| Second | Group 0 | 1 | 2 | 3 | 4 | 5 | Seconds per second that slow requests waited for logs, averaged over 4 s |
|---|---|---|---|---|---|---|---|
| 85 | 27 | 28 | 28 | 31 | 28 | 34 | 104 |
| 97 | 29 | 34 | 29 | 60 | **344** | **106** | 20,414 |
| 108 | 30 | 27 | 36 | 49 | 45 | **168** | 2,070 |
| 186 | 66 | 28 | **180** | 35 | 46 | **313** | 20,028 |

In second 97, two machines each of groups 4 and 5 lost 40 to 64% of their CPU time. A slot's entries are on three consecutive shards, so a third of the ring's positions had two entries in those groups. Slots become durable
in order, so every log waited. One slow group, as in second 108, cost a tenth as much.

The client made that worse. A busy log sends three PUTs at once, but omitted the third if its server was being avoided, even if one of the other two was avoided as well. The slot then waited for that one.
The choice follows the number of consecutive slow attempts, not their latency, so it can be the slower server. The samples do not show how often it was; the reproductions below do show the effect. Hedges could not correct it: their budget is 5% of the requests, and their delay rises to the slow latency.

Seconds 185 to 187 fit less well. Groups 2 and 5 share no position. But group 0 was slowed too, shards of groups 0, 4 and 5 changed their leaders, and clients marked all three endpoints of group 5 as down. That stall was not reproduced [at first](#the-stall-of-seconds-185-to-187).

## Options

A record's p99 in ms, in virtual time: one log at the pace of 47 nodes, 18 failure domains, three seeds of 60 s. *Queues* delay group 4 by about 350 ms and group 5 by about 100 ms, for 4 s in every 10.
*Pauses* stop each group independently for half of the time, 150 ms on average. The model was not kept.

| | Queues | Pauses | PUTs per slot with one paused group |
|---|---|---|---|
| Before | 494, 486, 504 | 266, 247, 352 | 2.7 |
| Always three PUTs | 181, 183, 198 | 228, 225, 299 | 3.1, all of the excess to the slow group |
| Three PUTs if two servers are avoided, for every log | 176, 191, 176 | 240, 243, 327 | 2.7 |
| **The same, only for a busy log (kept)** | 180, 185, 179 | 236, 249, 336 | 2.7 |
| The third PUT needs no hedge budget, and starts at the outlier latency | 206, 222, 216 | 245, 220, 315 | 2.7 |

With one slow group, or two that share no position, every option has 51 to 52 ms, against 50 without a fault. The kept rule sends no more PUTs than a healthy busy log does, and a throttled log is not affected.
It changes only when the third request starts, which `spec/ring.pml` leaves open.

`TestLogLatencyWithSlowReplicaGroups` runs 18 nodes of the built-in store in one process, with fsyncs of 200 ms in one group and 50 ms in the next. Three runs of each build in turn, on a busy machine:

| | Before | After |
|---|---|---|
| p50, ms | 109, 134, 102 | 53, 55, 51 |
| p99, ms | 409, 403, 417 | 133, 130, 122 |
| p99 with one slow group, both builds at once | 57, 59, 56 | 63, 59, 56 |
| p99 with none, likewise | 57, 59, 54 | 65, 65, 55 |

The builds differ only while two servers are avoided, so the differences of the last two rows are probably noise.

`TestBusyLogWaitsForTheFasterOfTwoSlowServers` has 450 ms before and 133 ms after, in virtual time. **The change has not run on separate machines**, and it gains almost nothing against pauses, which stolen time may resemble more than queues.

## The stall of seconds 185 to 187

A later attempt varied `TestLogLatencyWithSlowReplicaGroups`, with two or three runs each on a busy machine. *Slow* means fsyncs of 25, 100 and 180 ms in groups 0, 2 and 5, and *unresponsive* a network delay of 1.5 s for about 3 s.

| Fault | p99, ms |
|---|---|
| None | 75, 60 |
| Groups 2 and 5 are slow | 64, 81 |
| All three are slow | 107, 106 |
| Group 5 is unresponsive | 67, 78 |
| Both, and one member each of groups 0 and 4 is unresponsive | 278, 277 |
| The same, but each member of those two groups in turn, for 1 s | 3,377, 3,123, 2,186 |

The last has the signs of that stall: leader changes, and a group that does not respond. It is harsher than anything that the samples prove.
A slot needs two of its three entries, so a log stalls while two groups that share a position do not serve (`wal.TestKnownBugTwoUnresponsiveEntriesStallLog`). Only another quorum would change that, and none was tried.

## Credit waits and the start

The machines looked half idle because a node has two of their four cores.

| Seconds | Node | Cause | Why it was not offloaded sooner |
|---|---|---|---|
| 0 to 4 | 54 | Its machine lost 2.2 to 2.6 cores to the host, and the node got 0.4 to 0.8 | It had no load before; its first moves ended after 1.3 s |
| 17 to 21 | 52 | It used 1.7 to 2.0 cores, with no stolen time. One of the other three nodes was 54. | New nodes were requested in seconds 9 to 11, and take 10 s to start. Moves to the other first nodes ended from second 18.5. |
| 56 to 60 | 51 | Stolen time rose from 0.4 to 1.8 cores within 4 s, while it used 1.3 to 1.6 | Its urgent moves ended from second 58.7, after 0.5 to 0.9 s of warming and 0.3 to 0.4 s of handoff |
| 150 to 152 | 80 | A hot shift, on a machine that lost 2.0 to 2.5 cores | Its split ended after 1.2 s |
| 151 to 155 | 94 | It used 1.6 to 1.7 cores, and lost 0.4 to 0.8 | Unknown: its first move ended in second 154.9 |

The third run, on aged data, queued from 10,000 requests/s. Three of its first four nodes used 1.3 to 1.5 cores at 14,000/s and 1.7 to 1.8 at 40,000/s, and the fourth had 2.0 to 2.9 cores stolen.
Credits bound a queue's length, not the requests in flight, so the logs' latency does not limit them. No profile shows what took that CPU time; the nodes were also warming, at 6,500 GETs a second. Nothing was changed for these causes.

## Wrong guesses

- **`SlowDown` switched off the hedges.** A refused PUT does that for a second, and one machine refused 964 requests in second 97. But all were reads or background work, and none of 101 samples of compute nodes counted a refusal.
- **Bulk reads of the scale-out.** No storage machine transferred over 28 MB/s in seconds 94 to 99, about as much as in second 80.
- **Leader changes.** There were three in seconds 93 and 94, and none in seconds 95 to 102. One of them moved a shard from a machine with no stolen time to one with 55%.

## Open

- Two slow groups that share a position still delay every log, now by the faster of them. With 6 groups, 12 of the 15 pairs do.
- Lightly loaded logs, and all logs above 64 nodes, send two PUTs and gain nothing.
- An urgent move waits up to 1 s for its target's warming, while its source holds requests for as long. A shorter wait trades that for cache misses, and was not measured.
- One starved machine among the first four nodes leaves too little capacity for the 10 s until new ones start.
