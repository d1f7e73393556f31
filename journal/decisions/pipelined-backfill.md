# Pipelined index builds

Subject: Catalog and schema

## Problem

`CREATE INDEX CONCURRENTLY` waited for storage twice per 2,048 rows, to confirm a listing and to commit. A listing also ended with its partition,
so 200,000 rows in 410 partitions took 24 s, in which the nodes were almost idle.

## Options

| Option | Verdict |
|---|---|
| Larger transactions | Not built: the sale's writers wait for their locks |
| A backfill at each owner | Not built. It needs a statement that runs on several coordinators, each with a copy of the session for the index's routines. It is the only way to scale with nodes. |
| One listing for 32 batches, whose commits overlap | Chosen. One goroutine runs all steps, so the build takes at most one core of its coordinator, and is preempted like any long statement. |

An overlapped batch gets one attempt, waits for no lock and stores no resume token. Its skipped rows, or all of them after a failure, go to the serial steps, which
wait, retry and report errors as before. A resumed build repeats up to 32 batches.

## Results

Four one-core nodes on a busy machine, with two key columns of the tickets; one run each. The second data set ran at a load average of 80 on 32 cores.

| | 200,000 tickets, 1.3 GB, 820 partitions | 1 million tickets, 0.6 GB, 8,192 partitions |
|---|---|---|
| Index build before; after | 23.6 s; 1.5 s | not run; 13.8 s |
| `count(*)` of the tickets after a restart | 0.08 s | 3.2 s |
| `count(*)` of 1.8 and 8.3 million seats | 0.12 s | 1.0 s |
| Worst window of 3,000 requests/s alone; beside two builds | 50; 104 ms (91 before) | 55; 100 ms |
| Compute; controller cores at that rate | 0.49; 0.03 | 0.65; 0.09 |

A build takes about 5 µs per row and 2 ms per partition. By extrapolation, 50 million tickets take 5 minutes and 300 million rows 26, plus about four
round trips per batch between machines: 5 and 30 minutes at 3 ms. A `count(*)` of those tickets takes at most 3 minutes. Neither was run on more than 1.3 GB.
