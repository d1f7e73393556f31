# The fixed cost of a slot

Subject: Log, fence and freshness

## Problem

Four nodes wrote 750 slots/s at 3,000 requests/s, and the three storage processes used about one core for them. A slot costs the same
however few records it has. In `perf`, 24% of storage and 23% of a compute node were Go's `sysmon` thread, and 16% of storage was
`fdatasync`. The bytes were invisible.

## Cost per PUT

`TestCost`, 2 KiB at 400/s, `-node-cores 1`, 12 cores of a shared machine, two runs in turn. Each row adds one change.

| Change | Storage, µs | Client, µs | p99, ms |
|---|---|---|---|
| Before | 2,263, 2,263 | 1,031, 944 | 36, 34 |
| Socket calls bypass the scheduler (package `socket`) | 2,194, 2,019 | 813, 750 | 35, 34 |
| The third replica waits for other traffic (`replica/standby.go`) | 1,938, 1,900 | | 35, 35 |
| Requests take effect on a 20 ms grid where their latency allows | 1,550, 1,681 | | 36, 35 |
| Small appends pad the segment with zeros, so the next fsyncs are overwrites | 1,425, 1,500 | | 37, 35 |

The client figure includes the load generator's timer. The grid gains only with injected latency, which it leaves unchanged.

A system call that the scheduler knows of wakes `sysmon` from its sleep into polling every 20 µs. A socket never blocks, so it can use
`RawSyscall`. Storage gains little, because its fsync still wakes `sysmon`.

## Not kept

| Option | Result |
|---|---|
| One leader for all shards | 981 µs at 400/s and 541 at 800/s, against 1,519 and 1,000; p99 3 to 5 ms higher. At 8,000/s one core collapsed, where three leaders reached p99 83 ms. It would need leadership that follows load, and clients that follow it. |
| `RawSyscall` for fsync | Not built. It would hold a processor and block the collector during a slow fsync, so pings would stop. |
| Kernel AIO for fsync | Not built. Much of the gain would be CPU time moved to kernel threads that no figure counts. |

## Slot interval

A longer interval T saves PUTs as 1/T and adds up to T to a commit. The cost per request is what matters, so the interval is now the
time in which 12 records arrive, between 5 and 11 ms on four nodes (`wal.Pace`).

| Interval | PUT/s at 3,000 requests/s | PUT/s at 20,000 | Commit p99 at 20,000 on one node, ms | On three nodes |
|---|---|---|---|---|
| 5 ms (before) | 752 | | | |
| 5 to 11 ms (kept) | 357 | 776, 777, 775 | 48, 41, 44 | 69, 50, 55 |
| 2.5 to 5.5 ms, 6 records | | 1,484, 1,483, 1,483 | 78, 45, 47 | 92, 60, 58 |

The figures at 20,000/s are from `TestMeasureLatencyAndPuts` on a quiet 32-core machine, in turn. Twice the PUTs took 9% more CPU time, generator
included, and moved the median by less than 1 ms: a record waits for the slowest of all slots in flight, and there are twice as many. The wrong guess was that a
busy node should go below 5 ms. The window of 24 slots covers 120 ms of stall at 5 ms, more than two hedges need, so it is unchanged.

## Latency of a PUT in storage

Under load the stand-in added 2 to 3 ms at the median. With one processor, the journal's goroutine began its fsync before the packets
to the followers had left, and held the processor. Two runs each at 20,000 requests/s, median latency of a hold: 34.2 and 31.8 ms before; 31.5 and 31.5 with a
yield before the fsync; 30.1 and 30.3 with at least two processors as well (that run gave the proxy two, too). Storage used 0.65 to 0.73 cores throughout.

## What is left

`sysmon` fell from 23% to 1% of a compute node. A slot now takes about 270 µs of a busy node in the HTTP client, a third of it in signing. Storage uses about 0.6 cores
from 400 PUT/s on, almost all of it wake-ups.

A one-core node's collector runs for about 20 ms every 2 s at 5,000 requests/s, and a flush about as long every 3 s. Together that is 2% of the time on
each node, which is the likely source of the p99 of commits on three nodes.

## Large clusters

At 16 ms, 300 nodes wrote 17,400 PUT/s, which costs $313 an hour on Amazon S3. The interval now grows so that a cluster writes at most 6,000 slots a second, up to 50 ms.
`TestPutRateOfLargeClustersIsBounded` runs one log in virtual time and multiplies by the node count. PUTs include hedges, but no files or checkpoints.

| Nodes | No limit: PUT/s; p99 of a record, ms | 6,000 slots/s (kept) | 3,000 slots/s |
|---|---|---|---|
| 60 | 3,834; 43 | 3,834; 43 | 3,054; 47 |
| 100 | 6,390; 43 | 6,140; 44 | 3,070; 60 |
| 150 | 9,585; 43 | 6,120; 52 | 3,075; 76 |
| 300 | 19,140; 44 | 6,150; 76 | 6,150; 76 |

The lower limit would slow the clusters that serve the spike, and a hot shift waits for several slots in turn.

A spike to 7,000 requests/s on four nodes with `--max-write-rate 200 --max-read-rate 320`, about half of the PUTs that they would send, completed every request and passed the checker.
Its worst window was 104 ms (one run, shared machine).
