# The load generator's CPU cost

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
