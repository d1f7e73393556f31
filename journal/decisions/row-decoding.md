# CPU time of the executor

Subject: Planning and execution

## Short requests

SQL, PL/pgSQL and row encoding are 10% of a node on separate machines at 57,000 requests/s, and 14 of 80 µs per request at 14,000/s locally. No
function of them exceeds 1%, and a loop runs the same code several times as fast, so the cost is cold CPU caches. Nothing there was worth changing.

On the ORM schema, choosing a plan variant took 6.5% of a node, partly to search a histogram for the same status in 17 shards. A path now remembers
its first prefix per histogram. The gain was not measured by itself.

## Scans

`row.DecodeField` was 32% of `GROUP BY` and `ORDER BY ... LIMIT`, most of it in its own instructions and not in the varint functions. A `Field` is too large for
the compiler to keep in registers, so each call copied it through the stack. Decoding in place, with an inlined varint loop, on a busy machine:

| Per row, ns | Before | After |
|---|---|---|
| A condition on the third field (`BenchmarkScannedRow`) | 79, 82 | 17, 30 |
| A count and a sum | 86, 96 | 51, 45 |
| Decoding two key elements and three fields (`BenchmarkDecodeRow`) | 141, 134 | 75, 44 |

An aggregate over an expression groups rows at the owner by the columns that it reads. If those are unique, each row became a group, which was 48% of the
query. The scan now judges its first batch, and then asks for whole rows, unless they have wide columns that the query does not use.

Sorting a buffer of an index build reads its writes in random order. Prefetching them took 300,000 from 117 to 87 ms.

## Not changed

- A mass `DELETE` reads each row twice, once to find it and once to lock it. Skipping the second read would move its conflicts from the statement,
  which the server repeats, to the commit.
- One `COPY` still waits for the owner after each batch. Overlapping the two needs a transaction that two goroutines can use.
