# Long scans join their nodes first, and the owners reduce the rows

Subject: Planning and execution

## Problem

`spate bench queries` at 2 million rows, beside PostgreSQL 18 with local fsync, showed three gaps (12 cores of a busy machine, one run):

| | Spate | PostgreSQL |
|---|---|---|
| `GROUP BY` over the table during 1,000 updates/s | 2,770 ms | 125 ms |
| p99 of those updates meanwhile | 1,600 ms | 6 ms |
| `count(*)` of one show, p99 | 802 ms | 34 ms |

1. A scan reached its second node long after it had begun. Every version there since the start was then uncertain (I10), the
   snapshot had to advance, and the rows already read had changed. After two such conflicts the retry locked the whole table.
   I had expected the coordinator's CPU to be the problem; it was the smaller one.
2. Every row travelled to the coordinator, from one node at a time, 1,024 per round trip.
3. A cold scan paid two storage rounds for each table and ramped its read-ahead again in each.

## Options

| Question | Options | Choice |
|---|---|---|
| Uncertainty | Retry with a deferrable snapshot; contact the owners first | The second. It costs one round trip and no attempt, and also serves a statement whose rows the client has begun to receive. |
| Work at the owner | Ship a fragment of the plan; ship a description that needs no schema | The second, `kv.Reduction`: group by some key elements and fields, and count, add or compare others. Every expression stays at the coordinator. |
| Joins | Join at the owner; reduce before the join | The second. A reduced row carries its row count, by which the other tables' aggregates are weighted. |
| `ORDER BY` with `LIMIT` | A heap at each owner; a threshold | The threshold. The sort's current last key becomes one more `row.Condition`, so the owners needed no change. |
| Parallelism | A stream per node; rounds of one batch per node | Rounds. No operation is in flight while the consumer runs, so it may use the transaction. The slowest node sets the pace. |

Only the chosen options were built.

A miss of an unlimited scan loads up to 8 MiB ahead, across layers, tables and the node's next partitions, and the tails of the
following 8 MiB. Rows of one block that no other layer interleaves skip the merge: `BenchmarkScan` went from 56 to 70 ns per row
to 34 to 38.

With all of these, on a busier machine, the `GROUP BY` took 117 ms, the updates kept a p99 of 57 ms, and the count had a p99 of 51 ms.
The changes were not timed one by one. `TestReportOverBusyTableNeedsNoRetry` fails without the first.

## Known costs

- An aggregate over an expression, such as `sum(a + b)`, groups by `a` and `b`. If they rarely repeat, every row still travels, and
  costs about a tenth more than without a reduction.
- Only a transaction's first read can move its snapshot for free. After an earlier read, a scan of a busy table still risks the
  versions of one round trip. `READ ONLY DEFERRABLE` avoids that.
- A partition that moves during a scan of a busy table makes it restart.
- Large `UPDATE` and `DELETE` statements and index builds run on one coordinator, at 2 to 5 µs per row.

## Large transactions and moves

`pgbench -i` failed with 40001. Its `COPY` protected only the node that held its files; a move aborted the small participant that
held the catalog lock, and foreign-key reads were lost in the same way. After 1 MiB of writes, every participant now declines moves of what
the transaction has locked or read. The price is that a hot range cannot move while a load uses it.
