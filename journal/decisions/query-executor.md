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
