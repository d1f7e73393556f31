# EXISTS did not evaluate the outputs of a subquery with a locking clause

Found by an independent tester (a model). `EXISTS (SELECT 1 / 0, f() ... FOR UPDATE)` was true, where PostgreSQL gives 22012. For a stable output before a
volatile routine, that was a regression of [omitting unused outputs](unused-locked-output-is-evaluated.md). An output such as `nextval` was not called.

**Cause.** `EXISTS` requested no output. PostgreSQL discards the outputs only of a subquery without a locking clause.

**Fix.** With such a clause, `newExistenceTest` evaluates each output that is not a plain column.

**Test.** The end of `internal/sql/testdata/lock_outputs.sql`.
