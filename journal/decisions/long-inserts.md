# Multi-row INSERT

Subject: Planning and execution

## Problem

go-tpc and sysbench load with `INSERT ... VALUES` of about 1,000 rows of literals. Loading 8 warehouses took 135 CPU-seconds of the node: 30% in the
grammar and 47% in the binder, which built up to three expressions for each literal.

## Options

| Option | Why not |
|---|---|
| Share plans, as for [short statements](literal-templates.md) | The row count, each NULL and each sign gives another plan of thousands of parameters |
| Convert literals in the binder, without expressions | Leaves the grammar's 30% |
| Scan the rows before parsing, and parse the statement with its first row only | Chosen |

The scanner accepts decimal numbers, plain strings, `NULL`, booleans, and `DEFAULT` in a whole column. Anything else, and any error, takes the general
path, so errors keep their positions. A test runs about 1,100 statements through both paths. A list with casts or parameters gains nothing.

## Result

The same load takes 33 to 54 CPU-seconds (single runs on a busy machine). Compiling 1,000 rows of four columns makes 187 allocations.
