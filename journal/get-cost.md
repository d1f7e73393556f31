# The CPU time of a GET

## Problem

A GET cost a compute node 267 µs without TLS, and a third of its CPU time in a ramp. Signing took 45 µs. `net/http` passes each request
through three goroutines, and closes the connection of one that loses to its hedge. The aim was 80 µs with TLS.

## Changes

`TestCost/get`: ranges of 8 KiB at 4,000/s over TLS, on four cores of a machine with a load average of 25 to 60. The client's figure includes
the load generator, a new goroutine stack for each request, and page faults of a small heap. The builds ran in turn.

| Change | Client, µs | p99, ms | With `GOGC=1000`: client, µs | p99, ms |
|---|---|---|---|---|
| `net/http` and the SDK's signer | 242, 249 | 105, 70 | 354 | 1,908 |
| I/O on the calling goroutine, and a signer that does not allocate | 169, 168 | 49, 42 | 156 | 49 |
| Bounded dials; the stand-in sends a response in one packet | | | 186, 168 | 35, 35 |

The signer and the transport were not measured apart; signing is now 6% of a GET.

The surprise was the handshakes. One costs over 1 ms with the post-quantum key exchange, even when resumed. A client that falls behind finds no idle
connection, dials for every request, and falls further behind: that is the 1.9 s above. They were 36% of the second row's profile, warm-up included. A waiter now takes
whichever connection is free first, and four waiters share one dial, at most eight at once. That left 12%. A new compute node opens 96 connections before it gets
partitions, because goroutine dumps showed its first requests waiting for handshakes.

The stand-in's CPU time did not change measurably (288 to 334 µs).

## Result on separate machines

Four saturated two-core nodes, with about 1,100 GET/s among them, spent 2.6% of their CPU time in GETs. That is about 170 µs each, so the aim is missed.
A third of it is the kernel. Most of the fall from a third to 2.6% comes from making fewer GETs ([cold-reads.md](cold-reads.md)).

## Not built

| Option | Reason |
|---|---|
| Reusing one signature for all ranges of a file | It would save 10 µs, and leave the range unsigned |
| A response parser of our own | `http.ReadResponse` is a tenth of a GET, and handles every framing |
| `fasthttp` | It cannot cancel a request, which hedges and endpoint failover need |
| A cache of open files in the stand-in | Opening is 5% of its time, and few reads hit the same file in a large data set |
