# `check-schema` accepts routines and checks that Spate refuses

Found by an independent tester (a model). A PL/pgSQL function with `LOCK TABLE ... IN EXCLUSIVE MODE` passed, and every call then gave
0A000. So did `CREATE MATERIALIZED VIEW` in a body, constant regular expressions with lookahead, and any statement on a temporary table or
an unqualified table outside `public`.

## Cause

The tool only compiled each body, with the search path `public`. Schema statements and regular expressions are checked when they run, and an
unknown table hid every other error of its statement.

## Fix

Each routine gets a transaction that is rolled back. In it the tool creates the relations that this or another routine creates for it,
compiles the body with every schema in the path, and runs the schema statements. Each constant regular expression, in a body or a
definition, is applied to an empty text. Moving these checks into compilation was rejected: it would refuse stored definitions that work as
long as the branch does not run.

A query on a table that neither the dump nor a routine creates cannot be compiled, because the types of its columns are unknown. The tool at first
passed it in silence. It prints a warning that names the table, and checks the query's regular expressions and the functions of which Spate has no form.
The warning alone does not fail the command, since the application may create that table.

`TestConstructsThatFailOnlyWhenTheyRunAreListed` and `TestQueryOnUnknownTableIsReportedWithItsUnsupportedFunctions` show it.
