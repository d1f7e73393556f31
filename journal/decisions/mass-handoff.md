# Moving thousands of partitions at once

Subject: Moves

## Problem

When a spike begins, the only warm nodes are the overloaded ones. `TestMeasureMassHandoff` moves 2,000 of 8,192 partitions from
four nodes to four new ones at 10,000 requests/s, on 35 million rows and 4 GB, ten times the caches of the first four. A gap is
the longest time between two commits on one partition, so it includes an ordinary commit.

## Warming the target

Every option has a budget of 4 MiB per move. The runs were made in this order on a quiet machine and one data set, which grew
slower from run to run. Compare each p99 with the one beside it.

| Option | All moved, s | Worst 5 s p99 without / with moves, ms | Gap of a moved partition, median / p99, ms |
|---|---|---|---|
| 64 KiB from the source's cache, the rest from storage | 0.85 | 80 / 82 | 109 / 249 |
| No prefetch | 0.74 | 103 / 165 | 107 / 162 |
| From storage | 3.38 | 123 / 132 | 154 / 177 |
| From the source's cache | 0.78 | 136 / 146 | 143 / 149 |
| 64 KiB from the source's cache, the rest from storage | 0.91 | 150 / 155 | 174 / 175 |
| The same | 0.96 | 157 / 164 | 179 / 206 |

Without prefetch, the moves add 62 ms to the p99, and with any prefetch at most 10 ms. Reading from storage takes four times as long,
because every small table costs a GET. The mixed option was chosen: it is as fast as copying everything, and bounds what a source
sends to 64 KiB. With full partitions, copying everything would put megabytes ahead of transactions on the connection between two
nodes. `copiedBytes` in `internal/compute/warming.go` selects among the three: 0, the default, or the whole budget. The source's
CPU time per move was not measured by itself.

At most 32 moves of a node prefetched or drained at once, until [the batched release](batched-release.md). Before that, all 500 started together and shared one prefetch timeout of 500 ms.

## The pause

The longest gaps were near 250 ms, which is the grace of 150 ms for open transactions plus a release and a commit. A payment can hold
a lock in one leaving partition while it waits for another. Transactions that the server can rerun now get 10 ms. In two consecutive runs
on a busy machine, the gap's median and p99 were 97 and 152 ms with that, and 138 and 259 ms without. An earlier run with it, on 12 cores
under heavier contention, gave 300 and 492 ms.

## Open: six slow runs

Six later runs had 12 virtual cores of a machine with a load average of 26 to 51. All missed by far, although an earlier version
had given 86 / 123 ms and gaps of 98 / 127 ms under similar conditions. Neither the shorter grace nor the number of concurrent moves
explains it. Whether it is a lack of CPU time or a regression has not been established.

| Version | All moved, s | Worst 5 s p99 without / with moves, ms | Gap, median / p99, ms |
|---|---|---|---|
| Current | 2.8, 3.8, 2.5 | 140 / 1,175; 105 / 1,781; 122 / 897 | 558 / 747; 948 / 1,690; 385 / 585 |
| Grace of 150 ms for all | 2.1, 3.1 | 119 / 712; 145 / 1,190 | 444 / 527; 692 / 1,388 |
| 8 concurrent moves | 3.1 | 116 / 874 | 618 / 798 |

A lack of CPU time is enough for that symptom. `b5ab81e3` ran the same test with 1 million rows, nodes of 192 MiB and 1,500 requests/s, with all processes confined to a few CPUs that other work also used:

| CPUs | The machine's load average | All moved, s | Worst 5 s p99 without / with moves, ms | Gap, median / p99, ms |
|---|---|---|---|---|
| 6 | 16; 63 | 1.3; 1.6 | 75 / 182; 99 / 284 | 143 / 289; 359 / 428 |
| 2 | 46 | 4.4 | 319 / 1,554 | 897 / 1,565 |

A second run on two CPUs had no moved partition among those that it probed, and one on a single CPU failed before it measured. No other build ran, so a regression is not excluded.
The simulator charges no CPU time for a move, so only `TestMeasureMassHandoff` shows this.

## Bytes written

`go test ./internal/sim -run TestMoveWritesNoFile -v -moved-megabytes 256` counts every PUT in the 10 s from one move:

| Partition | Sorted files | Log | Checkpoints | Cluster state |
|---|---|---|---|---|
| One row | 0 | 279 | 184 | 35,342 |
| 256 MB | 0 | 7,291 | 2,538 | 68,153 |

The cluster state's bytes include its periodic updates.

## Wrong guesses

- The first data set had 1.8 GB of narrow rows, so a tenth of it meant nodes of 176 MiB. Tails then filled much of the cache and the
  collector ran constantly, with or without moves. Wider tickets give the same ratio at 352 MiB.
- A p99 that rose steadily to 1.2 s came from the generator's pool of 600 connections, not from the cluster.
