# Overload of storage must not sustain itself (I15)

Subject: Object storage

## Problem

At 400,000 requests/s, the loss of a third of the machines left no goodput for 46 s, although the lost nodes were recovered in 5 s. The surviving storage nodes
declared each other dead 3,007 times. A scale-out from 4 to 300 local nodes at 400 requests/s also stopped storage for minutes.

A small model reproduces the first: nine storage nodes with links of 40 Mbit/s and nine compute nodes in network namespaces, on four cores, at 4,000 requests/s. A third of each is cut off.

**What saturated was CPU time.** Sampled each second of the outage, the cores were 0 to 3% idle, while the links carried 6 to 22 Mbit/s and had no queue. Beside
other jobs, goodput stayed at zero until the load ended, with at most 11 Mbit/s. A burst on a link may start the collapse, which such samples would miss; what sustains it is the work that timeouts cause.
A cancelled call between storage nodes closed its connection, so each retry cost a mutual TLS handshake, which delayed the next ping. Which resource saturated at full scale is still unknown.

## Design

**Client** (`objstore/admission.go`, `hedge.go`, `retry.go`), for any store:

- An object's name implies one of four priorities. Reads and background work wait for windows of bytes, per endpoint. The windows start unlimited, so a healthy store is not slowed, and halve while 30% of recent attempts are slow or refused.
- Slow is relative to a baseline that only lightly loaded attempts can raise. So a brown-out raises it and the window reopens, while the client's own queue cannot.
- A suspected endpoint gets its calls hedged at the other replicas. Retries and those hedges have a budget per priority.
- A miss repeats a warming read that is in progress. Joining it would make the miss wait at the lower priority.

**Built-in store** (`s3server/replica/send_window.go`, `liveness.go`, `catch_up.go`):

- A node sends a marker to a peer after its body bytes. On a FIFO link the echo proves that they have left. That bounds the queue of all connections together, without knowing the link's rate.
- A suspicion starts an election. It is not raised early if no election could succeed, as when a zone is down. Requests fail after 1 s without a majority. A silent stream is closed once a new connection works, or after 10 s.
  A node that forwards an operation and has no replica of its shard still stops waiting for a suspected leader, because that is its only way to reach the next; the leader's work and the connection remain.
- Calls between nodes use HTTP/2 from the standard library. A returning replica's backlog is background work.

**Compute nodes** (`compute/peer_pings.go`, `cluster/client.go`): pings and redials have a budget of handshakes.

## Results

On an idle machine of 32 cores. The later build also has the controller's faster failover, which saves about a second here.

| Measurement | Before | After |
|---|---|---|
| The model: longest outage, s | 5.7 | 1.5, 1.7, 1.7 |
| The model: false suspicions | 143 | 0, 0, 0 |
| 4 to 300 one-core nodes and back, at 400 requests/s | Storage unavailable after 143 s | No failed request; worst second's p99 392 ms |
| `TestReplicaLossStall`, SIGSTOP, ms | 170 to 185 | 178 to 189 |
| `TestCost`, server and client µs: PUT at 800/s | 506, 234 | 572, 259 |
| PUT at 8,000/s | 240, 161 | 225, 151 |
| GET at 4,000/s | 231, 172 | 236, 173 |
| `TestBulkLoad`: MiB/s; p99 of small PUTs, ms | 365; 91 | 328; 73 |

Each figure is one run. The client's and the store's changes were not measured apart in the model. Their tests isolate them: in virtual time, 2,000 readers on a link of 10 MB/s
delay a log write by under 400 ms, where their bytes take 2 s. `TestZoneIsLostAndReturnsWhileReadsSaturateTheLinks` writes 25 slots in 3 to 5 s; the earlier code did not within 20 s.

The same machine, after [the quorum ring](quorum-ring.md) had replaced the log's head:

| Measurement | Before all changes | Now |
|---|---|---|
| The model: longest outage, s; false suspicions | 4.7; 95 | 1.7, 1.8, 1.6; 0 |
| The zone returns after 9 s: worst second's p99, ms | 1,260 | 261, with 2 false suspicions |
| 4 to 300 nodes and back: failed requests; longest outage, s | | 0; 1.6, at the start of the scale-in. On a host that stole 126 s of CPU time: 0; 3.7 |
| `TestReplicaLossStall`, SIGSTOP, ms | | 149 to 215 |
| PUT at 800/s, server µs, three runs | 441 to 456 | 459 to 519 |
| **All storage nodes paused for 170 of every 200 ms, for 9 s**: requests completed; longest outage, s | 97.7%; 5.5 | **87.7%; 9.6** |

In the last row both builds have no goodput during the fault, and regain it 3 to 4 s afterwards. The last section has the cause of the difference.

## Wrong guesses

- **The links.** We designed the send window for them before we had clean samples. It is kept, because two storage machines did saturate theirs in [an earlier run](endpoint-cascade.md).
- **The 256 connections of a starting node.** The local cluster uses no TLS to storage, so it never opened them. With all storage changes, 40 nodes on four busy cores still collapsed in four runs of four.
  Profiles showed 41% of the compute nodes' time in TLS handshakes with each other. A slow dial made a node a suspect, and every other node then dialed it twice. With the
  budget, the next run had no failed request. That run also included the rule that no endpoint is marked down while all are silent.
- **That the stream speaks for the other connections.** An independent tester (a model) dropped only the idle HTTP/2 connections, as a firewall does, and uploads never worked again. Cancelling had replaced them before.
  One is now closed if it is silent during a second of its peer's pings.
- **Forgetting a window after 3 s without a decrease.** A long queue drains for longer than that, so the window reopened at its end and log writes took 2.9 s. Waiters now keep it.
- **That a stalled dial costs nothing.** A node that had been cut off for 9 s returned with 100 waiting requests per endpoint and, by computation, up to 40 dials. Both are now bounded; their gain was not measured alone.
- **Twice the longest recent silence as the limit.** On a busy machine a paused replica then stalled writes for 330 ms. It is 1.5 times.

## Not built

| Option | Reason |
|---|---|
| A rate limit for sending, like [that for receiving](storage-throttle.md) | It must guess the first rate: a high one fills a slow link, and a low one delays the preload of a hot range |
| Refusing requests when a storage node lacks CPU time | A refusal costs nearly as much as a small read, and the clients' windows see that latency |
| Priorities in `--max-write-rate` | It imitates a store that has none |
| One write budget for all processes | Each client reacts only to its own refusals |

## A brown-out of every storage node

The model's storage nodes need one core, and get 0.6 while they are paused for 170 of every 200 ms. Their pauses are not aligned, so some endpoint has always just answered, and the rule that none is marked down
while all are silent never applied. Each mark repeated about 25 waiting requests at other replicas, which forwarded them. Clients opened 2,900 connections in 6 s.

A client now remembers each endpoint's longest silence of the last second. If most have had one of 120 ms, its limit is four times their median, up to 1 s. That also delays the failover from an endpoint that stops during a brown-out.

On four cores of a busy machine; each figure is one run.

| Build | Longest outage, s | Requests completed | Marked down |
|---|---|---|---|
| f32a0160 | 4.3 | 100% | |
| Before | 9.6, 8.9 | 85%, 91% | 515, 407 |
| The new limit if over two thirds were silent | 4.1, 4.6 | 100%, 99% | 107, 133 |
| The same, with timeouts of 3 to 4 s for attempts, probes and silence | 4.6 | 100% | 110 |
| **The new limit if most were silent (kept)** | 6.1, 3.7 | 95%, 100% | 115, 110 |
| No failover, as a bound | 3.4 | 100% | 0 |

These runs do not separate the two thresholds. In one, half of the remaining marks fell in the first second. Latency stays above 1 s throughout the fault in every build, and is normal about 3 s after it.
With all 32 cores the regression does not show: 0.7 s before this change, against 4.6 s for f32a0160.

`TestResponseGapOfAllEndpointsInTurnStartsNoFailover` counts 338 failovers without the rule. `e2e.TestSaleRecoversFromStorageBrownOut` asserts recovery and checks the history; it does not starve storage, so it does not measure the regression.

## Rules and thresholds of 0.5.0

| Priority | Requests |
|---|---|
| `control` | The cluster state, seals, probes |
| `log` | Logs and checkpoints |
| `read` | Reads of files for which a client waits |
| `background` | Warming, flushes, compaction, deletes; a replica's repair and catching up |

On every store, the client limits the bytes in flight of the last two. An endpoint's limits halve while it refuses requests, or takes twice its usual time plus 20 ms.
A store that stays slow at a low load gets its concurrency back within seconds. Each priority may retry a fifth of its requests promptly; further retries wait up to 50, 100, 250 and 500 ms.

A node of the built-in store also keeps bodies from queueing on its link for more than about 10 ms, and sends them by priority; `background` keeps an eighth beside `read`.
It answers with `SlowDown` if a `read` would wait 300 ms, a `background` read 500 ms, or it has 3,072 (`background`) to 8,192 (`control`) requests. Other S3 clients have `read`.

### Under a write rate limit

| Writes, by priority | After a `SlowDown` |
|---|---|
| Cluster state and seals | Retried within 100 ms |
| Logs and checkpoints | Retried within 250 ms. Each refusal lengthens a node's slot interval by a sixth, up to 400 ms. That excess halves every 7 s. |
| Files | Retried within 1 s, down to one upload at a time for each endpoint |
| Collection | For 30 s after a refusal in any process, it deletes one object for every five accepted PUTs. That share doubles with every 20 s of backlog. |
| Probes | Not retried |
