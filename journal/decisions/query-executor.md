# Executing queries

Subject: Planning and execution

## Problem

A transaction has about 60 µs of CPU for everything, and the on-sale functions run three to five
statements each. The same executor must also run joins, correlated subqueries and window functions.

## Options

| Option | Cost on the hot path | Outcome |
|---|---|---|
| Iterators that pass row slices | An operator tree allocated, or reset, per execution; a join copies its rows | Not built |
| Column batches | Set-up per batch, for statements of one to six rows | Not built |
| Bytecode | A second representation beside the Go functions of package `builtin` | Not built |
| Closures that push rows through numbered slots | One indirect call per operator and row | Chosen |

Only the chosen option was measured.

Each column of each relation in a statement has one slot in a pooled frame. A join, a correlated
subquery and a lateral reference all just read slots. An operator that reorders rows saves the slots that
later steps read. Aggregation saves the first row of each group and evaluates the select list over it, so
no expression is rewritten; the binder proves that the choice of row cannot matter. `LIMIT` ends its
input with an error value that only it recognizes.

## Numbers

`BenchmarkOnSale` replays recorded reads, so it times `Prepare` and `Execute` alone. With a load average
near 45 on 32 cores: a point read takes 0.6 µs, `pay_hold` and `release_hold` 6.3 µs, `hold_seats` 9.1 µs.
The executor allocates nothing; the 7 to 10 allocations of the functions are array values. The profile is
flat: row decoding is 21%, the plan cache 13%.

Compilation takes 110 to 180 µs, of which parsing is a third and operator resolution a quarter. That is
twice a transaction's budget, so clients that send literals pay three times as much. Replacing literals by
parameters before the cache look-up would remove it, and is not built.

## What failed

The first version matched PostgreSQL on about 100,000 generated statements, apart from the first item
below. The others came from more seeds and from PostgreSQL's regression scripts.

- An aggregate was assigned to a query by the slots that it read. A merged subquery can make a local
  column read an outer slot, so references are now counted by name.
- A condition pushed into `SELECT DISTINCT (subquery)` read the key's slot before it was computed.
- Set-returning calls ran before `DISTINCT ON`; PostgreSQL postpones them unless a key needs one.
- Turning `id = NULL` into a constant hid it from the planner, and the statement scanned its table. The
  test that counts calls caught it.
- A cached statement keeps its catalog version alive, so a long migration would have kept every version.
  The cache now empties when the version changes.

## Speed and sqllogictest

The engine's own time, with the transaction layer replaced by recorded results. Each figure is the median of
three runs on a shared 32-core AMD EPYC machine with a load average near 45. The allocations of the routines
are those of array values. The last two rows are single runs.

    go test ./internal/sql -run '^$' -bench .

| Statement | Time | Allocations |
|---|---|---|
| Read of one row by key | 0.6 µs | 0 |
| Left join of two rows | 1.2 µs | 0 |
| Scan of 58 rows | 4.3 µs | 0 |
| `hold_seats`, three seats | 9.1 µs | 10 |
| `pay_hold` | 6.3 µs | 7 |
| `release_hold` | 6.2 µs | 7 |
| Compiling that read; a counter update | 58 µs; 123 µs | 258; 542 |
| Preparing them with new literals | 3.8 µs; 4.9 µs | 12; 13 |

Without routine calls, of the 400 seeds from 1000 of `-run MatchPostgres` only 1211 differs: there PostgreSQL's index scan disagrees with its own sequential scan, and Spate
agrees with the latter. These are the results of sqllogictest, which is not part of the
repository, on the engine over the in-memory database, before the planner used statistics. Its expected results are SQLite's, so PostgreSQL 18
decided where they differ.

| Files | As expected | As in PostgreSQL only | Wrong rows | Errors that PostgreSQL avoids |
|---|---|---|---|---|
| `select1` to `select5` | 8,884 | 0 | 0 | 0 |
| 179 files of `index` | 1,577,408 | 6,771 | 0 | 5 |
| 40 files of `random` | 371,043 | 19 | 0 | 2 |

The errors are overflows and divisions by zero in expressions that PostgreSQL does not evaluate.
