# Literals become parameters in the binder

Subject: Planning and execution

## Problem

psycopg2, Django and pgbench's simple mode put values into the statement text, so every statement was compiled: 58 µs
for a read by key and 123 µs for a counter update, against 0.6 µs to run the read.

## Options

| Option | Drawback |
|---|---|
| Replace literals by `$n` in the text | A literal is not always a value (`ORDER BY 1`, `numeric(5, 2)`), and parameters get their types by other rules: `'1' IN (id, code)` converts one literal twice |
| Parse every statement and compare trees | Keeps the cost of parsing |
| Compile the first text as it is, and let the binder replace the constants that it binds | Two cache look-ups if some literal stays constant |

## Decision

The last (`internal/sql/template.go`, `internal/sql/query/literal.go`). A literal that the binder never sees as a
constant stays in the cache key, so no list of safe positions is needed. A quoted literal is converted by the cast that
the constant would get, before the execution, so an invalid one fails even if no row matches. Any error falls back to
the ordinary compilation, which reports it.

Preparing the two statements now takes 3.8 and 4.9 µs (`go test ./internal/sql -run '^$' -bench Prepare`). A text with
literals that repeats exactly pays that too, where it paid one look-up before.

A parameter cannot prove the predicate of a partial index. Literals therefore stay constant if a table's index
predicate or expression has a quote (strings) or a digit (all).
