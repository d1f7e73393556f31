# A repeated subquery was no key

Found by an independent tester (a model). `GROUP BY` or the `ORDER BY` of `DISTINCT` that repeats a subquery of the
select list gave 42803 or 42P10.

**Cause.** No two subqueries were equal.

**Fix.** Subqueries of one query level are equal if they deparse to the same text and read the same outer columns. An
uncorrelated volatile one stays distinct.

**Cost.** Such a statement is compiled for each value of its literals.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL.
