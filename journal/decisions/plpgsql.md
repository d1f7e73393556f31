# Running PL/pgSQL

Subject: SQL language

## Problem

Functions carry the main workload, so their overhead must be small beside a transaction's 60 µs.
The parser library's PL/pgSQL output drops `RETURN` variables and type modifiers, and rejects assignment
to a `%ROWTYPE` field.

## Decision

A one-pass parser on the library's scanner builds closures; there is no syntax tree. Variables live in
slots of a frame that the statement's call stack reuses. One loop iteration with a condition and an
assignment took 127 ns without allocation (`BenchmarkLoopIteration`, on a busy shared machine).

| Question | Options | Choice |
|---|---|---|
| How SQL sees variables | Pass the whole frame; copy the ones that it mentions | Copy. It costs 32 bytes per variable, turns record fields into plain parameters, and a loop body cannot change what its query reads. |
| When SQL is planned | At compilation; at first execution | First execution, since a body may create a table and a record's type is unknown before. A plan is kept per catalog version and record shape. |
| Query loops | Run the body inside the scan; read all rows first | Read first, up to 256 MiB. The executor need not be re-entrant. `EXIT` does not shorten the query. |
| `EXIT`, `CONTINUE`, `RETURN` | A status result; sentinel errors | Sentinel errors, so each statement has one result to test. |

A handler catches only errors of SQL, and the few `kv` errors that concern one statement. If `WHEN OTHERS`
swallowed a conflict, the function would go on in a transaction that must restart.

## What failed

The program generator first put divisions inside larger expressions. At program 1,704, PostgreSQL folded
`NULL + 1 / 0` to NULL from a parameter's value, and Spate raised 22012. SQL leaves that order undefined,
so the generator now emits divisions only on their own. 5,000 programs then agreed.

## Cursors

The executor pushes rows, so a query can pause between two `FETCH` statements only as a coroutine. `OPEN` uses one [if the routine could tell](../bugs/queries/routine-cursors-read-ahead.md), and otherwise
reads all rows. It keeps the rows, within the limit that a `FOR` loop has, and every direction is an index into them. A query with side
effects gives 0A000; a `FOR` loop over a bound cursor is an ordinary query loop, and allows them. A cursor ends with its call, because the portals that a client can name are in the proxy.

1,000 random sequences of `FETCH` and `MOVE` were compared with PostgreSQL 18. They found one wrong guess: `MOVE BACKWARD ALL` before the first row is
valid in a `NO SCROLL` cursor.
