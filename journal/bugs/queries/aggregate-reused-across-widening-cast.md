# sum(x::bigint) became sum(x)

Found by an independent tester (a model). A query with both returned the narrower result twice, and an index on
`to_hex(x)` served `to_hex(x::bigint)`.

**Cause.** A cast that converts nothing only relabels its operand, and the equality of expressions ignored types.

**Fix.** Calls, casts, aggregates and window functions are equal only if their arguments have the same types, with the
same field names.

**Rejected.** Comparing the type of every expression: `x::bigint = 1` would not use an index on `x`.

**Cost.** None.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
