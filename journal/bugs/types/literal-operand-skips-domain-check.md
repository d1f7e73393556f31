# A literal took the domain of another operand without its checks

Found by a comparison with PostgreSQL 18. `lag(price, 1, '-1')`, `array_append(prices, '-1')` and `prices = '{-1}'` gave a result instead of 23514, and `CREATE TABLE AS` stored the value in a column of the domain.

**Cause.** `coerceOperand` gave an untyped literal the domain that a polymorphic argument had resolved to, but only a cast added the check.

**Fix.** It adds the check too. Definitions from before 0.6.0 keep their results, and `NULL` stays accepted. The first version missed the default of `lead(prices, 1, '{-1}')`, because the resolution of `anycompatible` drops the domain of an array's
elements. That default now takes the type of the first argument; the result is still an array of the base type.

**Cost.** A query that compares an array of a domain with an invalid literal now fails, as in PostgreSQL.

**Test.** `domain_operands.sql` in `internal/sql/testdata`, recorded from PostgreSQL, and `domains.grammar`.
