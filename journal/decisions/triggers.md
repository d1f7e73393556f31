# Row triggers are steps that only a table with triggers gets

Subject: SQL language

## Problem

An ordinary schema keeps `updated_at` or an audit table with a trigger, so its migrations and its dump failed with 0A000.

## Options

| Option | Drawback |
|---|---|
| Fire inside `Batch.Insert`, `Update` and `Delete` | One place, but `ON CONFLICT` must fire before it looks for a conflict, and a suppressed row must not be counted or returned. Not built. |
| Steps around the write, added when the statement is compiled | Statements, referential actions and `COPY` each call them |

## Decision

The second. A table without triggers runs the closures that it ran before. A table with one counts as calling a volatile routine,
which already means flushing each row, no escrow, and a check that the locked row is unchanged. That check protects the indexes: a
`BEFORE DELETE` trigger that updates its own row would otherwise leave entries behind.

The function is compiled per trigger as an ordinary routine whose arguments are `NEW`, `OLD` and the `TG_` variables, so
PL/pgSQL needed no new construct. `WHEN` is a second such routine.

Statement-level triggers were left out: the rules for `ON CONFLICT`, writable `WITH` queries and cascades are each different.
