# A trigger that passed citext as a later argument of replace failed every INSERT

Found by an independent tester (a model), as a regression of [refusing such calls](../types/citext-second-argument-matches-case.md).

**Cause.** The refusal depended only on types, so it included calls whose result was right, and two for which PostgreSQL uses `text`.

**Fix.** Such a call now [ignores case](../types/citext-second-argument-matches-case.md). Within the expression of a unique index it gets `0A000`, only for
values whose case can matter. For regular expressions and `translate` that test is conservative.

**Test.** `internal/sql/testdata/citext_arguments.sql`.
