# What a compute node gains from a second core

Subject: CPU time

## Problem

One warm node cost 70 µs a request at best, and 190 µs as deployed: two cores, 14 proxies and a low rate.

All figures are from a quiet 32-core virtual machine, with several clusters at once on disjoint cores. They are three runs of 15 s each: the stress mix on
uniform shows and 64 partitions, and the CPU time of the compute nodes alone.

## Saturated

A closed loop of 2,500 connections.

| Design | Requests/s | µs per request |
|---|---|---|
| One node, one core | 19,300 to 24,700 | 40 to 51 |
| One node, two cores | 23,600 to 29,200 | 67 to 82 |
| One node, four cores | 28,200 to 31,000 | 124 to 137 |
| One engine per core, as two nodes | 24,900 to 36,400 | 50 to 64 |
| The same with four, limited by the connections | 49,600 to 54,300 | 63 to 67 |
| Two cores; a waiter for the engine's mutex yields after 300 polls | 17,700 to 22,600 | 86 to 110 |
| The same after 5,000 | 24,200 to 26,600 | 73 to 80 |
| Two cores, profile-guided optimization | 24,100 to 31,100 | 62 to 79 |

The second core adds a fifth. The estimate of three useful cores in [engine-mutex](engine-mutex.md) was wrong: 55% of the work is under the mutex. With two
cores, spinning takes 18% of the time, and the rest costs a third more, spread over hundreds of lines, as data moves between the cores' caches.

One engine per core is the best use of the cores, and `--node-cores 1` gives it. It was not built into one process: each engine has a log, so the PUTs
of a lightly loaded cluster would double. The sharded engine came later ([engine-latches](engine-latches.md)).

| Also tried | Result |
|---|---|
| Finding and unpacking a read's blocks before taking the mutex, on 20 million rows | 12 to 16% more requests/s; 1 to 6% on the small data set. If done only while the mutex is held: from 3% fewer to 13% more. |
| Padding the mutex to cache lines of its own | No difference |
| Transparent huge pages for the heap, on a shared machine | 45 and 44 µs against 43 and 48; on 12 million rows, 89 against 91 |

## At low rates

The governor of [proxy-cpu](proxy-cpu.md) keeps a node on one processor below 70% of a core, and gives it all of them at once on a burst or a
queue. µs per request on a two-core node:

| Requests/s | Proxies | Two processors | Governor (kept) |
|---|---|---|---|
| 3,700 | 1 | 161, 147, 143 | 116, 107, 107 |
| 3,700 | 14 | 176, 173, 167 | 171, 160, 168 |
| 8,000 | 14 | 119, 112, 105 | 114, 107, 111 |
| 12,000 | 1 | 87, 83, 82 | 81, 81, 79 |

The p99 was 39 to 43 ms in every run. The guess was a gain of 55 µs as deployed. With 14 proxies there is almost none; the likely reason is that the node
wakes for nearly every request.
