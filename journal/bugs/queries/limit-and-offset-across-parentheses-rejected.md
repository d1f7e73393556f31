# LIMIT inside parentheses with OFFSET outside was a syntax error

Found by an independent tester (a model). So was the reverse.

**Cause.** The grammar library refuses a second limit clause of any kind.

**Fix.** Such a text is parsed in fragments, whose assembly merges the clauses and refuses a repeated one.

**Cost.** That error has no position.

**Test.** `internal/sql/testdata/limit_clauses.sql`, with outcomes recorded from PostgreSQL.

The same tester found that fragments admitted `FROM ((SELECT 1) * CROSS JOIN t)`, because a star can follow the placeholder as
the name of a table. `select.sql` shows its refusal.
