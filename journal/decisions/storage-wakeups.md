# Storage's share of a request's CPU time

Subject: Object storage

## Problem

At 40,000 requests/s on four one-core nodes, the stand-in took 18 to 23 µs of a request's 123 to 132, or 1.0 to 1.2 ms for each of about 750 PUTs a second.
It made 11,000 context switches a second. In `perf`, Go's monitor thread was 15%, the scheduler 17%, and `fdatasync` 12%. On a compute node, the log's
PUTs were 4.5%, of which signing and hashing were 0.8%, and appending records 0.6%.

The floor, by estimate: a PUT needs two wake-ups, for its arrival and its response, and about 50 µs of HTTP and hashing. A Raft round needs three wake-ups and two
fsyncs of about 200 µs. With 40 µs for a wake-up, 750 PUTs and 140 rounds take 0.17 cores, or 4 µs a request, before any byte is copied.

## Changes

Each row adds one change. A quiet 32-core machine ran two clusters at once at 40,000/s, and four at 3,000/s. The figures are the three storage processes'
`schedstat` over 8 s of a 20 s run, without the checker:

    scripts/run-benchmark spate --max-nodes 4 --node-cores 1 -- onsale --rate RATE --partitions 64 --hot-share 0

| Change | Cores at 40,000/s | Switches/s | MB/s written | Cores at 3,000/s | p99 of holds at 3,000/s, ms |
|---|---|---|---|---|---|
| Before | 0.93, 0.77, 0.73 | 11,000 | 46 | 0.47, 0.45, 0.46 | 44.9, 44.6, 44.7 |
| The journal syncs on a thread outside the scheduler; one processor | 0.62, 0.58, 0.60 | 5,600 | 45 | 0.33, 0.28, 0.33 | 45.4, 44.8, 45.0 |
| Slots are compressed | 0.56, 0.52, 0.52 | 5,300 | 27 | 0.32, 0.31, 0.32 | 45.2, 44.9, 45.1 |
| A batch starts at its earliest deadline | 0.57, 0.50, 0.55 | 4,900 | 27 | 0.28, 0.28, 0.28 | 44.4, 44.4, 44.3 |

**The sync thread.** Any system call that the scheduler knows of makes the monitor thread poll every 20 µs, and an fsync holds its processor, which is why a node
needed two. The thread enters the scheduler's system call state once, and then takes requests from a pipe. The write and the `fdatasync` are the same calls as before, and their CPU time stays in the process.
In `TestCost` at 800 PUT/s (one run each, shared machine), a PUT cost 625 µs before, 563 with the thread alone, 578 with one processor alone, and 491 with both.

**Compression.** S2 shrinks a 10 KB slot of the on-sale to 42% in about 30 µs, or 0.6 µs a request. `EncodeBetter` reaches 40% in five times as long.

**Deadlines.** A request may take effect at any time within its injected latency. Starting at the earliest deadline needs the fewest rounds, and about a third fewer fsyncs than the grid
of [storage-cpu](storage-cpu.md). It gains nothing at 40,000/s, and like the grid nothing without injected latency. The row above used the whole latency as the deadline; the code uses 95%, so that
part of it always follows the effect.

**Latency.** At 40,000/s the p99 of holds was 161, 61 and 67 ms before, and 154, 59 and 68 after. A later pair gave 54.0 and 54.5 ms, with 114 and 108 µs a request in all.
Three runs of `TestMeasureLatencyAndPuts` on four clusters at once settled nothing, because the host withheld CPU: the p99 on one node was 203, 179 and 96 ms before, and 160, 138 and 130 after.

The log's writer also reuses its slot buffers. That was not measured by itself.

## Not kept

| Option | Result |
|---|---|
| A raw fsync on the only processor | 0.425 cores against the thread's 0.447, at 14,000/s. A slow disk would stop the whole process. |
| `io_uring` or kernel AIO | Not built. Container runtimes often forbid the first. The second moves the work to kernel threads that no figure counts. |
| Slots every 8 or 12 ms, not 5 | 105 and 102 µs a request against 108, in one run at 40,000/s. The median hold took 35.6 and 36.4 ms against 33.8. In two further runs the host withheld CPU and every cluster fell behind. Latency ranks above CPU time; `--slot-interval` selects it. |

## What is left

Storage takes about 13 µs a request, three times the floor. The profile is flat: `net/http` and the S3 handler a quarter, the streams between replicas with Raft a fifth, the write
and the fsync a fifth, the network poller a tenth. The wrong guess was that halving the context switches would halve the CPU time. One leader for all shards
([slot-cost](slot-cost.md)) is the largest known gain that is not built.
