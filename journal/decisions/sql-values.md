# SQL values and their stored forms

Subject: SQL language

## Problem

A transaction has a budget of about 60 µs of CPU. It reads and writes a few dozen values, so one
allocation per value would be a visible share, and more garbage to collect.

## Options

These were compared by size and allocation count, not by timing.

| Representation | Size | Allocates for |
|---|---|---|
| Interface (`any`) | 16 bytes | every string and almost every integer |
| Struct with a string, an integer and an interface | 48 bytes or more | nothing, but a binary call no longer fits in registers |
| Pointer, two integers and a kind (chosen) | 32 bytes | arrays, records, numerics beyond 18 digits |

Go passes nine integer words in registers and keeps structs of at most four fields in SSA form. The second
integer holds an interval's months and days, or a small numeric's scale. The price is `unsafe` in one
file, `value.go`. `TestCommonTypesDoNotAllocate` holds the property.

A value carries its kind but not its type. So `Compare`, `Hash` and `AppendKey` need no type, and the
casts from `integer` to `bigint` and from `varchar` to `text` are free.

## Consequences

- An enum value is its member's order number. Renaming a label rewrites nothing, and keys need no catalog.
- `jsonb` is stored as canonical text. Output is a copy, but each operator parses the document. A binary
  form would pay off for large documents that are mostly queried by path.
- A tuple element is NULL, an integer or a byte string. Every other type maps to one of these, so the
  controller and the proxy split and print keys without a schema. Integers from 0 to 99 take one byte.
- Where equal values can differ (`1.0` and `1.00`, `0` and `-0`), the key cannot restore the value, and
  the row must store the column too.

## What went wrong

`AppendText` returns no error, which keeps every caller simple. But quotation doubles at each level of
nested records, so 40 levels describe a terabyte. The formatter therefore panics above 256 MiB, and the
engine turns that into an error of the statement.
