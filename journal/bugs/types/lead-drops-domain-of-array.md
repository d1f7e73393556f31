# lag and lead dropped the domain of an array's elements

Found while fixing [the check of their default](literal-operand-skips-domain-check.md). `pg_typeof(lead(prices) OVER ())` gave `integer[]` for a column of type `amount[]`. PostgreSQL gives `amount[]`.

**Cause.** The resolution of `anycompatible` keeps a domain that all arguments have, but not an array of one.

**Fix.** The result has the type of the first argument, unless a typed default has another. Definitions from before 0.6.0 keep the base type, which their columns have stored.

**Test.** `internal/sql/testdata/domain_operands.sql`.
