# A chain of WITH queries exceeded the limit of relations

Found by an independent tester (a model). 32 queries that each join the previous one to a table gave 54001.

**Cause.** Each definition was bound once for itself and again for each reference, so the count grew quadratically, and
exponentially with nested clauses.

**Fix.** The first reference takes the binding of the definition. Likewise, a subquery with a column of over 4,096 nodes
is not merged, so nested subqueries do not exceed the limit of expression nodes.

**Cost.** Outer conditions reach such a subquery only as comparisons, and `FOR UPDATE` on it gives 0A000.

**Test.** `internal/sql/testdata/rewrites.sql`, with outcomes recorded from PostgreSQL. `TestComplexityLimits`.
