# Choosing plans and taking row locks

Subject: Planning and execution

[planner-statistics](planner-statistics.md) replaces the cost model below, whose factors remain for tables without statistics.

## Problem

A read from another node costs 2.5 to 5 ms, a thousand times the CPU time of the statement. A read of a
column that the statement does not need causes conflicts. Nothing collects statistics, and a plan that
changes during an on-sale is worse than one that is mediocre.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Cost model | Statistics; fixed factors | Fixed factors: whole key 1, prefix 1,000 and a quarter of that per further column, table 1,000,000. Joins are ordered greedily. sqllogictest's `select5`, with joins of up to 64 tables, runs its 732 queries in 7 s on a busy machine. |
| Locking a range | A shared scan and an upgrade; scan, then lock the matches | Scan only the key and the filtered columns, lock the matches in one batch, and test the conditions again. Rows that do not match stay free. |
| Locking a whole key | Read, then lock; one locking read | One locking read. An earlier snapshot read would fail validation whenever the row is contended. It is not used with `NOWAIT` or `SKIP LOCKED` and a further condition, where an extra lock would be visible. |
| `SKIP LOCKED` with `LIMIT` | Lock row by row; lock a fixed batch; lock what the limit still needs | The last. `LIMIT` publishes its remaining count, which sizes both the scan and the locking read. Three seats cost two calls instead of four, and no row beyond the limit is locked. |
| Join by primary key | One read per row; batches | Batches of 1,000, with the operator that also takes locks. |

`TestStatementsUseFewCalls` fixes the calls of 23 statements.

## Escrow

The planner turns a counter update into `kv.Txn.Add` only where the result is exactly that of the locked
update. At run time, anything unusual (a NULL, an error in an operand, an empty interval, a result out of
bounds) runs the locked plan instead, which then gives PostgreSQL's error or result.

Bounds may read other columns of the row through a snapshot read, so `CHECK (sold <= capacity)` qualifies.
A writer of `capacity` conflicts with that read.

`WHERE available - $1 >= 0` is not rewritten into an interval. If the subtraction overflows, PostgreSQL
reports an error where the interval would only be false, and telling the two apart needs the value.

## Joins of whole tables

A left join of 400,000 orders with their payments, grouped, took 50 s by one probe per row; it takes 3.5 s in batches, against PostgreSQL's 0.55 s (single runs, busy machine). On a node of 2 GiB a hash table holds
about 260,000 rows, so this one is not hashed. The batches used to end once the grouping above had taken a quarter of the statement's memory, and the last 63,000 rows were probed. A small batch may now use the rest.
That gained nothing measurable on one node; on several, each probe is a round trip.

## Known costs

- `ON CONFLICT` makes two calls per row, because a later row must see an earlier one. A bulk upsert
  into remote partitions is slow.
- A correlated subquery, or a lateral one that cannot merge, runs once per outer row. Four of
  PostgreSQL's regression queries of that kind, over tables of 10,000 rows, exceed 5 s.

## Plan caching and merging rules of 0.5.0

Queries and data changes of up to 4 KiB that differ only in numbers and quoted strings share a plan, if they have
no parameters. A literal stays part of the plan where its value matters: in `ORDER BY 1`, type modifiers, `regclass`
names, patterns that start with `%` or `_`, volatile or set-returning keys of `GROUP BY`, `ORDER BY` and `DISTINCT ON`, and
if a partial or expression index of a table that is read contains a literal. Such a statement is compiled for each value; pass parameters instead.
A longer `INSERT ... VALUES` is about three times cheaper if it holds only plain literals, without casts.

Simple views, subqueries and `WITH` queries merge into the enclosing query. A `WITH` query with several references runs once
instead if one of its subqueries depends on row order (`ORDER BY`, `LIMIT`, `DISTINCT`, windows, `array_agg`) or several readers have `LIMIT`
without `ORDER BY`, unless it is `NOT MATERIALIZED`. Comparisons on the columns of
a set operation, or on the keys of a grouping, a window or `DISTINCT ON`, also reach the indexes inside it. A scan per outer row
becomes one hash table once that is cheaper, if an equality ties it to that row and the table fits in a quarter of the
statement's memory. A partial index serves a query whose conditions imply its predicate through `AND`, `OR`, `NOT`, `IN`
and comparisons with constants. While a statement's rows are cold, those whose keys its parameters give, and those that its
foreign keys reference, load in parallel. So do rows of two tables with a common key prefix that transactions keep missing one after the other.
