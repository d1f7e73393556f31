# GROUP BY 1 returned extra rows

Found by an independent tester (a model). A set-returning key with a literal was evaluated again for another output
column.

**Cause.** Literals become parameters of a shared plan, so two equal expressions differed. Only a key that was written
out kept its literals.

**Fix.** A key that names an output column does too.

**Cost.** Such a statement is compiled for each value.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
