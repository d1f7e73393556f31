# Huge pages for a compute node's heap

Subject: CPU time

## Problem

After [packed-reads](packed-reads.md), a lookup's profile was flat: every first touch of an object cost the same. A random pointer chase over 512 MiB in this
virtual machine took 426 and 370 ns per load with small pages, and 215 and 235 ns with huge ones. So nearly half of a miss was the nested page walk.
The kernel's setting is `madvise`, and Go does not ask.

[node-cores](node-cores.md) had found no gain from huge pages. We do not know why; advice on memory that is in use already takes effect at only 16 MiB per 10 s.

## Options

| Option | Verdict |
|---|---|
| Tell operators to set `always` | No fix, and the whole heap could then exceed the memory limit |
| A cache outside Go's heap | Not built. Reads return its memory, so it would need reference counts. |
| `MADV_COLLAPSE` on resident regions, in the background | Built and dropped, not in history. It took 5% of the node's CPU time, and had covered 178 of 628 MB after 36 s. |
| At the start, allocate 70% of the limit without touching it, advise it, and free it | Chosen. Later heap growth gets huge pages at its first fault. |

## Result

`BenchmarkAgedSale` on a busy machine, one run each, in µs:

| | Seat | Hold | Absent key | Claim | Map |
|---|---|---|---|---|---|
| Small pages, without and with prefetching | 6.2, 6.3 | 5.5, 5.3 | 1.5, 1.2 | 19.2, 13.2 | 26.5, 17.3 |
| Huge pages | 2.6, 3.3 | 2.2, 2.5 | 0.3, 0.5 | 13.2, 11.3 | 18.2, 16.5 |

One saturated two-core node with 12.7 million rows, on a quiet machine: 32,600, 27,800 and 29,100 requests/s, against 28,700, 25,500 and 26,300 at the same time
with small pages.

The highest peaks of `TestMeasureMemory` were 123 of 128 MiB and 462 of 512, in one run each. The start takes 8 ms and 2 MB more with the default limit, and 19 ms and 9 MB at the cap of 8 GiB.

## Cost of a growing heap

This virtual machine reports free huge pages to its host, which takes their memory back. The first touch of one then takes 7 ms: 512 MiB took 1.8 s, against 0.3 s with small
pages, which reuse fragments that the host still backs. While 10,000 lock waiters arrived, such faults took 22% of two nodes' time. The nodes above were new, so their gain includes
this cost. Its effect on the p99 of a ramp was not measured by itself. Touching the heap in advance was not built, because it would raise the memory of an idle node.

In a ramp on separate machines, first touches rose from about 2.5% to 6% of the nodes' time. A file's buffer, sized before compression and zeroed at once, took each node 30 to 80 ms in 10 s.
It now grows in steps; that was not timed.

## Populating ahead of the heap

At 400,000 requests/s on separate machines (`e6c1518d`), single nodes had backlogs of about a second at the peak. All ten that we read coincided with a collection, so we first blamed marking. But marking took 30 to 140 ms of CPU time.
A heap grows only in the last seconds before a collection, and the samples of all busy nodes separate the two:

| A node's second had | Seconds | Extra cores | Followed by a backlog |
|---|---|---|---|
| Neither | 3,019 | 0 | 2% |
| A collection | 392 | 0.11 | 6% |
| Over 40 MB of new resident memory | 207 | 0.15 | 11% |
| Both | 161 | 0.21 | 12% |

The first version populated the pages that the heap would reach within 2 s, up to the collector's goal. The next run showed its fault: a collection raises the goal at once, so 100 to 240 MB were populated during the sweep.
We had also assumed that the system call frees its processor, but a call shorter than the monitor thread's period keeps it. That run's backlogs still coincided with collections.

Pages are now populated at a third of the allocation rate, outside any latch. This machine's faults were cheap that day, 0.24 ms for a huge page, so no local run shows a gain, and none was isolated on separate machines.

## What a collection costs

Two execution traces of a two-core node at 24,000 requests/s, with 600 MB live and a heap of 1.6 GB: marking took 45 to 52 ms of CPU time within 100 ms, and sweeping 85 ms in the next 120.
The sweeper should use only idle time, but requests got 37 ms of every 80 meanwhile, against the 47 that they needed. By Go's source, a runnable sweeper keeps the processors from polling sockets, so requests and credits arrive every 10 ms.
On separate machines a collection costs about 0.5 core-seconds, and causes a backlog on nodes above about 1.4 of 2 cores.

A node now collects after 320 MiB of garbage, or 15% of its limit if that is more, in place of 1 GB. Marking is three times as frequent, but each sweep is a third as long and the heap grows less.
One two-core node near saturation, a quiet machine, alternating unchecked runs of 45 s; worst 5 s p99 in ms. The host withheld 58, 5 and 0.4 s from the runs before, and under 1 s from each after.

| Requests/s | Before | After |
|---|---|---|
| 26,000 | 2,437, 273, 183 | 218, 187, 119 |
| 30,000 | failed, 3,760, 574 | 279, 2,507, 195 |
| Server CPU per request at 26,000, µs | 144, 130, 121 | 121, 124, 113 |

Only the third pair had equal hosts. We had expected more CPU time; a smaller heap probably misses the processor's caches less.

Not built: polling the links with our own `epoll` between tasks, as the proxy does. A third processor during the sweep would exceed the node's cores.
