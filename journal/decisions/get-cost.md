# The CPU time of a GET

Subject: CPU time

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
A third of it is the kernel. Most of the fall from a third to 2.6% comes from making fewer GETs ([cold-reads](cold-reads.md)).

## A new process's first burst

The 96 connections were opened one at a time per endpoint, and without resumption: a client receives its session ticket only when it reads a response.
Client CPU time of one connection, in µs, two runs of 400 on a shared machine:

| Key exchange | Full handshake | Resumed |
|---|---|---|
| X25519MLKEM768 (Go's default) | 939, 881 | 741, 749 |
| X25519 | 729, 738 | 500, 640 |
| P-256 (kept) | 666, 614 | 433, 420 |

The price is that recorded traffic has no post-quantum protection. `Preconnect` now sends one request first, and then dials 16 at once. A server without
resumption costs the first column; Amazon S3 was not measured. `go test -tags faults ./internal/s3server -run TestFirstBurst -v -cpu 1`, 512 GETs at once:

| Connections in advance | Before: their CPU time, ms | Burst, ms | Now: their CPU time, ms | Burst, ms |
|---|---|---|---|---|
| 0 | | 226, 190, 195 | | 155, 148, 140 |
| 96 (before) | 74, 78, 77 | 151, 126, 139 | 38, 36, 47 | 121, 167, 118 |
| 256 (now) | 196, 166, 189 | 97, 86, 91 | 97, 102, 89 | 91, 83, 114 |

## Why the client is not the SDK's

Each row removes a layer. The first two figures come from a trial of libraries before this client was written: 16 KiB without TLS, 16 in flight. The others are 8 KiB with TLS,
96 in flight on one processor with a 100 MiB heap, in turn on a shared machine. The SDK's client was not measured again.

| Client CPU time of a ranged GET, µs | Library trial | Against the stand-in |
|---|---|---|
| The AWS SDK's S3 client | 159 | |
| `net/http` and the SDK's signer, without retries or hedges | 61 | 113, 117, 133 |
| This client, with both | | 70, 73, 82 |
| The floor: write a request that is already signed, and read the response without parsing it | | 39, 41, 39 |

The SDK's client also runs on `net/http`, which closes the connection of each request that loses to its hedge. The SDK still supplies the credential chain, and the tests compare
signatures with its signer. The 70 to 82 µs hold for a closed loop on loopback. `TestCost/get` on one processor gives 123 µs with its load generator, and the 170 µs on separate machines was not measured again.

## Not built

| Option | Reason |
|---|---|
| Reusing one signature for all ranges of a file | It would save 10 µs, and leave the range unsigned |
| A response parser of our own | `http.ReadResponse` is a tenth of a GET, and handles every framing |
| `fasthttp` | It cannot cancel a request, which hedges and endpoint failover need |
| A cache of open files in the stand-in | Opening is 5% of its time, and few reads hit the same file in a large data set |
