# CPU time of a storage request

Subject: Object storage

## Problem

The first version cost 3,100 µs per 2 KiB PUT at 800/s, summed over three nodes, and 15% of a core when idle. The wrong
guess was that hashing, signing and HTTP would dominate. In a profile, system calls were 43% and futexes 11%. After
batching, `perf` still put 42% in context switches and wake-ups, and 22% under Go's `sysmon`. On this VM a wake-up costs 35 to
120 µs, so the cost follows the number of wake-ups and not the number of bytes.

## What was tried

`TestCost`, server µs per PUT, one run each on a shared machine; repeats differed by up to 20%.

| Change | 800/s | 8,000/s | Kept |
|---|---|---|---|
| First version: shared journal, one stream per peer, no empty commit appends | 3,094 | 680 | |
| Requests take effect on a 10 ms grid and are proposed as one batch | 1,928 | 418 | Yes |
| Ticks on the same grid, fewer heartbeats, their responses sent with the next frame | 1,700 to 1,930 | 381 to 398 | Yes: idle fell from 15% to 7 to 11% |
| `GOMAXPROCS=1` | 1,525 | 325, overloaded (p99 1 s) | No |
| `GOMAXPROCS=8` | 1,866 | 490 | The operator's choice |

A ranged GET fell from 719 to 470 µs, since reads share a ReadIndex round.

The grid only chooses where, inside a request's injected latency, the effect falls. The latency that is drawn is unchanged and the
real work still adds to it. **The gain exists only with injected latency**; without it, expect the first row. Larger
batches cost about 1 ms at p50 (23.7 to 24 or 25 ms).

On the client, a prototype that did HTTP I/O on the calling goroutine, in place of `http.Transport`, took 466 to 478 µs per PUT
against 506 to 597, and 165 to 214 µs per GET against 239 to 251. That is about 1.5% of a core for a node that sends 200
PUT/s. It had no TLS, proxy or stale-connection handling and was not committed.

## What is left

At 800/s each node takes about ten wake-ups per round, because three leaders each run their own. One leader for all shards at
low load should halve that, but the client would have to follow it. The bytes themselves need tens of microseconds.

## Figures of the built-in store

Three storage processes with `GOMAXPROCS=2`, one client, real fsync on one ext4 disk, 10 to 30 ms injected. The machine
is a 32-core VM that other jobs kept at a load average of 20 to 50, and on which a thread wake-up costs 35 to 120 µs. Each
figure is from one run of `go test -tags faults -v ./internal/s3server -run NAME`.

`TestCost`, over TLS. Server CPU is the sum of the three nodes; client CPU includes the load generator, on 32 processors.

| Load | Server CPU per request | Client CPU | p50 | p99 |
|---|---|---|---|---|
| Idle | 6% of a core in all | | | |
| PUT 2 KiB, 400/s | 1,390 µs | 510 µs | 24 ms | 39 ms |
| PUT 2 KiB, 800/s | 930 µs | 400 µs | 25 ms | 39 ms |
| PUT 2 KiB, 8,000/s | 290 µs | 200 µs | 26 ms | 44 ms |
| PUT 64 KiB, 800/s | 1,620 µs | 750 µs | 27 ms | 73 ms |
| PUT 2 KiB, 800/s, beside one of 64 MiB a second | | | 24 ms | 55 ms |
| GET 8 KiB range, 4,000/s | 290 µs | 230 µs | 22 ms | 34 ms |

The waiting requests of a node take effect together, when the first of them has spent 95% of its injected latency, and so share fsyncs. Without injected
latency a PUT costs more; see [the journal](storage-wakeups.md).

`TestBulkLoad`, on an idle machine: beside 36 clients that upload 328 MiB/s, small PUTs have a p50 of 32 ms and a p99 of 73 ms.
[The journal](storage-throttle.md) has the command and figures for a saturated link.

`TestLogLatencyPerFault`: one log on three nodes in one process, for 5 s. Each figure is the p50 of a record, the p99 and the maximum. The last two include the time to detect the fault, except with the 80 ms, which begin before the measurement.

| Fault of one node | Latency |
|---|---|
| None | 32, 44, 56 ms |
| Every request takes 80 ms longer | 32, 44, 52 ms |
| Stopped | 31, 41, 48 ms |
| Cut off | 32, 73, 92 ms |
| An fsync takes 100 ms | 32, 67, 89 ms |

The slowest PUT without a spare name around a fault of one node. Without a fault it is 42 ms.

| Fault | Slowest PUT | Test |
|---|---|---|
| SIGKILL | 58 to 82 ms | `TestReplicaLossStall`, once per node |
| SIGSTOP | 179 to 206 ms | |
| SIGCONT or restart | 35 to 39 ms | |
| Cut from peers or clients, one way or both | 65 to 190 ms | `TestStallPerFault`, in one process |
| Stalled disk | 239 ms | |

`TestSteadyState` writes 1,400 MiB of log objects, of which 120 to 240 MiB are live. A node's disk use stays between 250 and
440 MiB. That run had a load average of up to 68, so its latencies are not reported. Rates above 8,000 PUT/s and
shards of more than a few tens of thousands of objects have not been measured.
