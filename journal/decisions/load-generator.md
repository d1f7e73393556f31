# The load generator's CPU cost

Subject: Benchmarks and spikes

## Problem

The generator shares a machine with the database. At 100,000 requests/s and 40 ms per request it
holds about 6,000 connections, and the aim was under 15 µs of CPU per request.

## Measurements

`spate bench onsale --steps run` for 4 s against a mock server that answers after 30 to 50 ms, over
loopback TCP, on a 32-core AMD EPYC virtual machine that other jobs were using. Figures are user
plus system time per request.

The first version used one goroutine per connection and pgconn's `ExecStatement`.

| GOMAXPROCS | 10,000/s | 80,000/s |
|---|---|---|
| 32 | 181 µs | 80 µs |
| 4 | 83 µs | 45 µs |
| 2 | 61 µs | 36 µs (saturated) |

A profile at 70,000/s with 4 threads: 17 µs in `write`, 4 µs in `read`, 1 µs in `epoll_wait`, and
about 23 µs in user space, spread thinly over pgconn's layers, timers and the scheduler. The two
system calls alone exceed the aim.

Each change alone, at 60,000/s with 4 threads, median of three runs:

| Change | µs | Gain |
|---|---|---|
| none | 46.8 | |
| renew the socket deadline only when it is nearly too short | 45.6 | within noise |
| release arrivals at most once per millisecond | 45.4 | within noise |
| write Bind, Execute and Sync and parse the reply directly on the socket | 42.7 | 9% |
| all three | 38.9 | 17% |

Limiting GOMAXPROCS to 2 plus one per 12,000 round trips/s then took 10,000/s from 139 µs to 61 µs.
At 100,000/s the result is 41 µs, or four cores.

## Decision

All four changes are kept. The aim is missed by a factor of 2.7. pgconn still does the login,
`Prepare` and `COPY`; after each use `SyncConn` hands the socket back, because pgconn may leave a
background read pending.

## Wrong guess

We expected encoding and allocation to dominate. The largest avoidable cost was idle threads
spinning and waking.

## Not tried

- An epoll loop with a state machine per connection. It can save at most the 17 µs or so that remain
  in user space, and the interactive style would have to be written as callbacks.
- Unix sockets, which avoid the TCP stack in `write`. The client accepts such a URL.
- Pipelining several requests per connection. It would amortize the system calls, but applications
  do not behave that way, and it would flatter the proxy too.

## Retries release their connection

A request used to keep its connection through all retries. When a node was lost and no controller could replace it, its requests soon held every connection, and the
benchmark reported an outage of healthy partitions too. An application returns its connection to the pool between attempts, so the open-loop generator now does.
This changes the measurement, not the server: fault figures from before and after it are not comparable.

One run each on a busy machine: 3,000 requests/s for 20 s on 600 connections, with both controllers and one of four nodes paused for 10 s.

| | Goodput during the pause | Never sent | Retries |
|---|---|---|---|
| The connection is kept | 0 from its second second | 12,852 | 25,579 |
| It is released | 1,100/s for 2 s, then about 2,150/s | 0 | 78,625 |

The pool still saturates, more slowly. Each attempt occupies a connection for the proxy's 40 ms, and the requests that retry accumulate, so the p50 of the others rose from 230 to 520 ms.

Retries join the arrivals' FIFO queue. Two simpler designs were rejected without a trial: a channel of connections behind one dispatcher serves retries before all queued
arrivals, and a goroutine per arrival needs 2 million of them in a 5 s backlog at 400,000/s.
