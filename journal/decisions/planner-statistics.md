# The planner samples indexes, and keeps several plans per statement

Subject: Planning and execution

## Problem

With fixed factors ([access-paths](access-paths.md)), `buyer = 77 AND status = 'paid'` took the index on `status`: 357 ms for 10 rows,
and a conflict with every other sale. A correlated `EXISTS` did not finish in 30 s. Statistics must cost little at 300 million rows, 296 new
nodes must not all collect them during a spike, and an execution must not plan.

## Where the numbers come from

| Option | Verdict |
|---|---|
| Count every index at its owners | Reads 2 TB. Not built. |
| Sample the block indexes of sorted files | Misses memtables, and ties the planner to the file format. Not built. |
| Read the first keys of some partitions | An index on `status` would show one value. Not built. |
| Store statistics in the catalog | Each renewal is a transaction on all nodes, and drops every plan. Not built. |
| Knuth's estimator over bytewise halves of the key range, stored in one row per table | Chosen: it needs only `Scan`, and its cost is logarithmic. |

The number of distinct prefixes is the number of adjacent keys that differ, which adds up like a row count. So one estimator gives both.

Worst error factors over six distributions of 200,000 keys (`go test ./internal/sql/statistics -v`):

| Sampler | Scans | Rows | Distinct values | One value | A tenth of the keys |
|---|---|---|---|---|---|
| 64 ranges, midpoint of 8 bytes | 534 to 838 | 1.67 | 1.75 | 1.67 | 24 |
| 32 ranges, the large ones split again | 614 to 1,170 | 3.02 | 3.02 | 3.02 | 273 |
| The same, midpoint of one byte (chosen) | 686 to 1,232 | 1.28 | 1.49 | 8.1 | 4.5 |

I expected the second to help. It did not, because a range that spans two integer lengths has nearly all its keys at one end, and a
random branch rarely goes there. Splitting at the first differing byte separates the lengths at once. The 8.1 is a Zipf distribution.

## Plans stay cached

One plan per statement cannot serve `status = $1 ORDER BY created DESC LIMIT 3`: `'paid'` needs the index on `created`, and `'pending'`
that on `status`. A variant records the estimates that decided it, and an execution repeats only those. New statistics then need no
invalidation. A path whose keys enforce more conjuncts wins without statistics, so the on-sale's statements have no variants and their
allocations are unchanged.

An empty table would make a full scan the cheapest plan at the start of a sale. So each estimate includes 1/10,000 of the fixed factors.

## Stale statistics

A sale changes its tables faster than any renewal. Two failures showed this:

| Case | Before | Change | After |
|---|---|---|---|
| `seats.hold_id` is NULL everywhere, so the average key had half the table, and a join scanned all seats | `--schema orm` collapsed at 800 requests/s on one node | NULL keys do not count toward a probe | One batch of probes; 600/s on two nodes has a p99 of 81 ms |
| `'held'` is absent from the sample, and then is half the table | 10,000 rows read per execution until the next sample | A scan that exceeds its estimate corrects it on its node | 10,000 once, then 400 |

## Decorrelation

Rewriting each form of subquery into a join needs the number of outer rows, the least reliable estimate. In its place, a scan that an
equality ties to an outer row counts its runs, and builds a hash table once they have cost as much. This one operator covers `EXISTS`,
`NOT EXISTS`, scalar subqueries, `LATERAL` and nested loops. It first makes at least 64 cheap probes, because reading a whole table
conflicts with every writer. `EXISTS` and `OR` reuse the key lists of `IN`.

Not covered: columns without an index, correlation between columns, and bushy joins.

## Times

Milliseconds with `benchmarks/planner/run`: medians of five executions, on four nodes that share 3 cores of a loaded machine. The two runs with
statistics are before and after [parallel-reads](parallel-reads.md).

| Query | Change that serves it | Fixed factors | With statistics | PostgreSQL 18 |
|---|---|---|---|---|
| `buyer = 77 AND status = 'paid'` | Index by selectivity | 357 | 12.6; 18.2 | 0.3 |
| `status = 'paid' ORDER BY created DESC LIMIT 3` | The same | 380 | 4.5; 2.8 | 0.2 |
| `OR` of two columns | Index union | 164 | 1.2; 23.8 | 0.7 |
| `OR` of two ranges | The same | 42 | 19.7; 1.2 | 0.4 |
| `min` with `max` | A scan for each | 35 | 5.4; 1.3 | 0.4 |
| Order by an index and a further key | Limit with ties | 66 | 2.2; 1.4 | 0.3 |
| `IN` list within a partial index | Implication | 134 | 1.1; 1.4 | 1.5 |
| `IN (SELECT ...)` | None | 2.3 | 10.4; 1.8 | 1.7 |
| `EXISTS` | Semi-join | over 3,000 | 3.3; 2.4 | 1.8 |
| `NOT EXISTS` | Adaptive scan | over 3,000 | 159; 137 | 56 |
| Correlated `sum` | The same | over 3,000 | 163; 186 | 149 |

The medians of 10 to 24 ms are not those of the plans. Of 50 consecutive executions of the first query, 44 took 0.4 to 3.8 ms, and six in a row took
12 to 17 ms; its execution alone takes 0.16 ms. That is about one storage round, but I did not find which wait it is.

## Queries that start before their statistics

One query of go-tpc's consistency check ran for over 100 s after a fresh load, and for 0.5 s when repeated. Sampling had taken more than the 100 ms that a
statement waits, and the plan by rule scanned 30,000 rows for each of 30,000 customers. A longer wait would delay every first statement, and other rules
would fail on other schemas. A query without side effects that has returned no row now starts again when the statistics arrive.

## Rules and thresholds of 0.5.0

| Event | Effect |
|---|---|
| A statement first needs a table's statistics | One node samples the table, with about 1,000 short scans per index of 200,000 rows, and stores the result. Statements wait up to 100 ms, and then plan by fixed rules until it is there. A query without side effects then starts again, if it has returned no row yet. |
| The sample is older than 100 ms per scan that it took, and still in use | It is renewed in the background. Other nodes have the new one within 30 s. |
| A scan reads over four times its estimate | That node plans the statement with the actual count until the next sample. |
| `ANALYZE` | Samples now the named tables, or all, that the role owns. |
