# x BETWEEN $1 AND (SELECT $1) gave 42883

Found by an independent tester (a model).

**Cause.** Both bounds were bound before either comparison, so the subquery made the parameter `text`.

**Fix.** The comparison with the lower bound comes first, as in PostgreSQL.

**Cost.** None.

**Test.** `TestUpperBoundOfBetweenHasParameterTypeOfLowerBound` in `internal/sql`.
