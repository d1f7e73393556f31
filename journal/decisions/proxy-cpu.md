# CPU time of the proxy

Subject: Proxy

## Problem

The proxy handles every request, and the estimate was 15 µs for each. The first version took about 90 µs.

All figures: `pgbench -M prepared` with a one-row `SELECT`, 800 to 1,000 connections, about 25,000 requests/s
over loopback, CPU time from `/proc`. The 32-core virtual machine was shared (load average 20 to 30), which
inflates cache misses; compare the rows only with each other.

| GOMAXPROCS | User µs | System µs | Total µs |
|---|---|---|---|
| 1 | 14 | 19 | 33 |
| 2 | 19 | 21 to 25 | 40 to 44 |
| 4 | 23 | 28 | 50 |
| 32 | 40 to 44 | 50 to 54 | 89 to 96 |
| Chosen by the governor | 20 | 26 | 46 |

With one processor, `perf` shows 60% in the kernel: 33% for the write, which on loopback includes the
receiver's TCP processing, and 20% for reads. The rest is flat and consists mostly of cache misses on the
state of a connection that was idle for 30 ms. With more processors, the added time goes to waking and
parking threads.

## Decision

A governor sets GOMAXPROCS from the CPU time and the delay of runnable goroutines every 50 ms. It halves
the cost at this rate, and needs no tuning for larger ones.

## What failed

Go reads a socket once in vain before each wait, and may hand over the processor during a slow write. A
wrapper avoided both: a coroutine stayed inside `syscall.RawConn.Read`, which keeps the readiness event, and
used raw `recvfrom` and `sendto`. Totals without and with it were 33.2 and 32.7 µs on one processor, 39.9 and
41.7 on two, and 89 and 93 on 32. The futile read is cheap because its data is in the cache, and the second
stack costs as much. It was not kept.

## Not tried

io_uring. It saves entries into the kernel, but the time there goes to cache misses on the sockets.

## Memory

18,000 connections, each with one prepared statement, raised the resident size from 39 to 250 MB.

## Second round: an event loop

In the on-sale at 40,000 requests/s, the proxy took 57 µs per request. A third of it was the runtime: two wake-ups of a goroutine
with a cold stack, a futile read, the monitor thread, and 0.27 packets to nodes.

- Package `epoll` watches the client sockets. It knows which are readable, so no read is futile. TLS runs on top, because a
  non-blocking read returns a temporary error.
- A client has no goroutine while it is idle or waits for the reply that ends a series of messages. A few workers run all
  clients. The protocol code is still written as blocking code: one spare worker is always runnable, and takes over when
  another blocks in `COPY`, a login or a lookup. Without epoll (macOS, the simulator) an idle client blocks a worker in `Read`.
- A busy proxy polls once a millisecond, and corks its links meanwhile, so each node gets one packet and one wake-up. It does not
  when requests are fast or leave transactions open, because a lock holder would pay the delay for each statement.

| Change | Proxy µs | Whole server µs | p50 ms | Conditions |
|---|---|---|---|---|
| Before | 57 | 180 | | Shared machine, one run |
| All three | 37 | 158 | | The same |
| Without pacing | | 117.7, 116.2 | 33.7, 33.5 | Quiet machine, with later changes |
| Paced at 1 ms | | 109.1, 108.6 | 35.0, 34.6 | The same |
| Paced at 3 ms | | 107.2, 109.1 | 37.0, 37.1 | The same |

The send (12 µs, which on loopback includes waking the client) and the receive (5 µs) are now half of the proxy's time.

The poller waits in Go's own poller, through a second epoll instance that it disarms while it paces. Without that, every arriving
packet would wake a thread although nobody reads it yet.

## Third round: cache misses

In the stress mix at 40,000 requests/s on four one-core nodes, compute nodes had 50% of the server's CPU time, the proxy 27%, storage 21% and the controllers 2%
(`perf`, shared machine). Each sample counts for the innermost package of ours, so system calls and allocations count for their caller.

| Process | Shares |
|---|---|
| Proxy | Send to the client 31%, receive 12%, its own code and decoding 33%, `rpc` 10%, Go's scheduler 9% |
| Node, stress mix | `txn` 24%, `partition` 23%, `sql` 15%, `rpc` 11%, `session` 8%, runtime 7%, log and S3 client 6%, `admission` 2% |
| Node, one hot row on two cores | `txn` 22%, `session` 21%, spinning 14%, `partition` 10%, runtime 9%, `admission` 6%, `rpc` 4% |
| Node, ORM schema on two cores | `txn` 22%, `sql` 18%, `rpc` 17%, `partition` 13%, runtime 12%, spinning 7%, `session` 4% |
| Node, pgbench `simple-update` | `txn` 21%, `partition` 17%, `rpc` 14%, `session` 14%, runtime 13%, `sql` 5%, `admission` 4% |

The proxy's own code was a series of dependent cache misses on a client that had been idle for 30 ms. A client now contains its first step, portal and
parameters, and is prefetched as a whole, so the misses overlap. Statement names are interned, and replies come from a pool. A node decodes a request
into a pooled message and reads the clock once per packet. Calls and transactions are kept in the order of their IDs (`fifo.Map`).

Commit `0727089` against its parent, side by side on 16 cores each of a quiet machine; three runs of 15 s (hot row: 6 s). The parts were not measured separately.

| µs per request | Before | After |
|---|---|---|
| Stress mix: the proxy's user time, load included | 15.1, 13.5, 11.9 | 11.6, 10.5, 9.6 |
| Its system time | 21.2, 18.7, 17.4 | 21.1, 19.6, 17.1 |
| The whole server | 138, 125, 113 | 136, 125, 112 |
| One hot row: the whole server | 66, 58, 53 | 63, 56, 49 |

The estimate was 8 µs in the proxy and 3 in the nodes. The proxy gained 3, and the nodes' gain is below the noise. With several processors, the reader of a link
and the worker of a client run on different cores, so pooled replies miss the cache too.

Two thirds of the proxy's time is now in the kernel, mostly for the one send and one receive that the protocol needs.

| Not built | Reason |
|---|---|
| Avoiding the acknowledgement that a receive sends, 6% of the proxy | Linux sends it once a reply has taken over 40 ms, and would otherwise send it from a timer |
| Writing a call from its caller's goroutine, to save the wake-up of a second thread | By the profile, up to 4% of a two-core node on the ORM schema. The write could block, and would end the coalescing. |
