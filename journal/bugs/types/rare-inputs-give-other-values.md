# Rare expressions gave other values than PostgreSQL

Found by an independent tester (a model). `interval 'P1.2M'`, `NULL + 1 / 0`, `nullif(date, timestamptz)`, the
quantifier `{1,1}?` and the equality of rows that are cast to a table's type differed.

**Cause.** In that order: the fraction was parsed apart from its whole part; a strict operator on NULL evaluated
nothing; `NULLIF` returned the converted operand; equal bounds were no quantifier; a cast kept a row constructor.

**Fix.** ISO 8601 amounts are read as one float. The constant parts beside a NULL are evaluated. `NULLIF` keeps its
operand if the types compare directly. `{n,n}` is greedy or lazy, and a pattern whose first quantifier is lazy takes the
shortest match if each repeats one character. Only two bare constructors compare field by field. Not changed: an empty
optional group such as `(^)??` captures NULL, and a few malformed date inputs are accepted.

**Cost.** Other patterns that mix `{n,n}` with a quantifier of the opposite kind give 0A000, like any such mix.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
