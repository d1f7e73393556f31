# The row of a function ignored column aliases

Found by an independent tester (a model). `json_agg(fee)` over `jsonb_each(...) AS fee (kind, amount)` had the keys
`key` and `value`.

**Cause.** The whole row took the function's anonymous record type.

**Fix.** Under an alias, only a named type is kept.

**Cost.** None.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
