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
