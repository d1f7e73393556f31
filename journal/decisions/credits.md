# Credits at the sender

Subject: Overload and memory

## Problem

A node offered 2.5 times its capacity took the cluster's goodput to 0 in 18 s. Operations of other nodes had no bound. Their
coordinators were already prepared, asked for the vote after 400 ms, and that query ended the waiting participant; the retry then cost
four messages instead of one. The node also spent its CPU time on decoding and refusing requests of proxies.

## Options

| Option | Result |
|---|---|
| The receiver refuses above a number of cold reads (prototype) | Client retries rose from 27,000 to 116,000; completed requests fell from 97.9 to 95.6% |
| 40 fixed credits at coordinators only (prototype) | Drains fell from 470-800 to 53 ms, but clients saw no gain: the node still refused 1,100 requests/s |
| A window of requests in flight | Not built. Lock waiters and long statements would hold the window, and a hot row needs thousands in flight. |
| Credits to *enter the queue*, only while it is long | The decision |

A request for credits is a probe that waits in the congested queue. The starts during its wait give the queue's rate, and the grant is
10 ms of that rate divided by the probes present. The node keeps no state per sender, and an uncongested one sends nothing. Breakwater
also sizes credits by queue delay, but keeps a pool and adjusts it additively; the measured rate is right after one probe.

## Measurements

Commit `3c78ff3` against its parent, alternately, three runs each, on a quiet 32-core machine that ran three clusters on disjoint cores. The
commit also has the scheduler of [admission](admission.md); these loads have no long statements or large values. Runs of 6 to 26 s, unchecked.

| One-core nodes | Before | After |
|---|---|---|
| On-sale, 90,000/s on 15,000 connections, 2 nodes: goodput | 30,500, 32,000, 37,200/s | 42,600, 41,700, 41,700/s |
| The same: retries | 199,000, 190,000, 159,000 | 0, 7,400, 15,800 |
| On-sale, closed loop of 6,000: goodput | 36,200, 41,600, 35,600/s | 38,800, 40,500/s |
| The same: worst 5 s p99 | 1,015, 429, 1,167 ms | 290, 373 ms |
| Hot row, closed loop of 6,000 | 58,600, 72,000, 76,000/s | 68,700, 73,000/s |
| The same across nodes | 25,200, 40,500, 46,900/s | 40,400, 46,700/s |
| The same: retries | 231,000, 212,000, 98,000 | 23,000, 19,000 |
| 80,000/s on 10 nodes, a hot shift every 5 s: worst 5 s p99 | 416, 181, 188 ms | 218, 164, 103 ms |

The closed-loop cluster printed no result in the third run after the change. Its log was not kept, and ten further starts did not repeat it.
In a profile of a saturated node, the scheduler and the probes took 2% of the CPU time.

## Retries under lasting overload

With more connections than the cluster completes requests in a second, and clients that retry on the same connection, Little's law makes the mean
latency exceed a second in any order. The order only decides who waits.

| Order of a refused request's retry | Effect |
|---|---|
| At the back | About half of the completed requests are late, and the tail is geometric (calculated) |
| Last in, first out | The same, because a retry is as new as a first attempt (calculated) |
| Oldest first | The least worst latency, but every request is late. Right for a ramp. |
| One credit in 16, oldest first | Over 90% of completed requests are first attempts; retries wait for many seconds |

The last two are used, switching after 8 s of refusals. One node, 30,000/s on 14,000 connections, one run on a busy machine that completed about
17,000/s: goodput averaged 5,600/s in seconds 3 to 9, and 14,600/s afterwards. A client that queues for longer than a second before it gets a connection sees no goodput
in any order.

## Dips under lasting overload

At three times the capacity of two one-core nodes, single seconds had half the usual goodput. The cause is not established. On a busy machine, with each node's CPU time recorded
every second of one run, goodput was usually 28,000 to 38,000/s:

| Dip | Meanwhile |
|---|---|
| To 13,000 to 20,000/s | Both nodes were only 50 to 80% busy, and waited for a core more than usual. A node's queue holds 10 to 20 ms of work, so a proxy that waits longer for a core probably lets it run empty. |
| To 24,000 to 29,000/s, twice | One node's heap grew, and its system time rose from 4% to 10 and 23% |

In a 12 s trace of another run, a collection took at most 145 ms and background work 5% of the CPU time, so neither explains a halved second.

In six runs of 26 s on a quiet machine (`e5d58a9`), at least one node was almost fully busy in every second, so credits did not limit them. Goodput was usually 35,000 to 47,000/s. The two seconds below 30,000/s, at
23,000 and 28,000, had 7,000 to 10,000 page faults and 18 to 22% system time in a node, against a usual 4%. Other seconds with as many faults had no dip, so their cost probably depends on the host.

## What failed

- Probes for the whole node shared one queue. Later ones waited for less than a round and were divided by fewer senders, so the queue was 57 ms long
  instead of 14. Each now has its own.
- A probe that expired in a blocked queue still granted credits, and its requests waited another 500 ms at the node.
- Requests that a proxy had held during a move reached the new owner before its acquisition, and were handed back. They now carry the
  epoch of their route, and wait there.

## Not built

- A second connection for outcomes. New operations now leave the reader at once, so outcomes wait only for decoding, and an abort cannot overtake its prepare.
- Credits for remote operations that go first to transactions which hold locks. On three one-core nodes, the ORM schema completed 4,600 requests/s with 300 connections and
  7,200/s with 5,000, but its p99 rose from 0.16 to 3.5 s (one run each, busy machine).
- Standing hash placement of a hot table, as the alternative to splitting it.

## Rules and thresholds of 0.5.0

While a hot partition is being split, the proxies hold its requests. The old owner sends them all new partitions in one message.

| Overload | Held requests |
|---|---|
| A burst | In order. A request that a client repeats through the same proxy within 4 s keeps its position. |
| Refusals for 8 s | First attempts get 15 of 16 credits, so most completed requests are on time. Repeated ones wait longer. |
| A quarter of a proxy's connections are held, within 5 s of a refusal after 500 ms or for an outage | At nodes with more than their share, first attempts go first, and repeated ones are refused after 50 ms. So are first attempts, if they alone hold that quarter. |
| One partition has had most of its node's starts for 1 s | Refused beyond about 30 ms of work, so that they do not occupy a shared connection pool |
