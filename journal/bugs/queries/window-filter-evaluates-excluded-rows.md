# A window aggregate evaluated the rows that FILTER excludes

Found by an independent tester (a model). `avg(revenue / count) FILTER (WHERE count > 0) OVER (...)` divided by zero.
`lag` and `first_value` also evaluated rows that no result reads.

**Cause.** Filter and arguments were evaluated for every input row, before the sort.

**Fix.** They are evaluated from the sorted rows when a result needs them. An aggregate keeps its inputs, so a moving
frame evaluates each row once.

**Cost.** `first_value` evaluates its argument for each result, as in PostgreSQL.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
