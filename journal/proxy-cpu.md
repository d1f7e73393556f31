# CPU time of the proxy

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

- Delaying writes to nodes by a fraction of a millisecond. At 15,000 requests/s on three nodes they take 12%
  of the proxy's time, and each also wakes the node.
- An event loop with io_uring in place of a goroutine per connection.

## Memory

18,000 connections, each with one prepared statement, raised the resident size from 39 to 250 MB.
