# The on-sale's schema and checker

Subject: Benchmarks and spikes

## Problem

The workload must be ordinary PostgreSQL, must not be fitted to Spate's engine, and must let a
checker judge tens of millions of requests, reads and unknown outcomes included. The options below
were compared by reasoning, except where figures are given.

## Finding available seats

| Option | Cost |
|---|---|
| Index on `(show, section, hold_id, seat)` | two more index writes per seat |
| Always scan from seat 0 | about 160 taken seats per hold, on average, on the way to 65% occupancy |
| Scan from a seat that the buyer picked, wrapping around | a few rows |

The buyer picks a seat, and `--best-seat-share` (20%) of buyers pick seat 0, so contention on the
head of the range remains. The counter is decremented first: a sold-out section is refused without
a scan, and a short `SKIP LOCKED` claim raises 40001.

## Checking

A general dependency graph costs 10 µs per transaction in `check/listappend` (one million
transactions), and it needs writes whose order a read reveals, which counters lack. The on-sale
checker uses the workload's structure: every rule concerns one section or one customer.

Each commit has an interval, from its last attempt's send to its acknowledgement. A commit with an
unknown outcome that the final state shows has an interval without an end. A read must include the
commits that ended before it began, and may include those that overlap it. For counters, prefix
sums give bounds and a 64-bit subset sum makes them exact at low concurrency.

`go test -bench . ./internal/check/sales`: 0.85 µs per request for ten million requests, on one
thread. Sections are checked in parallel as they are read.

The price: reads are judged one by one, so two reads that disagree about the order of concurrent
commits pass. `spate bench append` covers that.

## Evidence that the checkers work

- Each rule has a corrupted history that fails it, and random serial executions pass.
- PostgreSQL 18 passes in both styles and mixes, also when stopped with `-m immediate` during a run
  (32 unknown outcomes).
- List append passes on PostgreSQL at SERIALIZABLE, and fails within 2 s at REPEATABLE READ
  (55 dependency cycles) and at READ COMMITTED.

## Percentiles

Latencies are kept as sorted slices per second, four bytes each, and a quantile over any set of
seconds is a binary search on the value. That is exact, needs no histogram per window and class, and
makes merging machines the same as reading their histories.
