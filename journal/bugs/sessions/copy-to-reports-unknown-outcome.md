# COPY TO reports an unknown outcome

Found by reading the code (a model), and reproduced in the simulator.

**Symptom.** With its node paused and no controller, `COPY ... TO STDOUT` ends with 40003, although it wrote nothing.

**Cause.** The proxy does not [forbid writes](../locks/select-waits-30-seconds-then-40003.md) for `COPY`, and a node refuses that flag for it.

**Fix.** `COPY table TO` sets the flag and the node accepts it (`proxy.TestCopyOfTableNeedsNoOutcomeOfPausedNode`).

**Second find.** An independent tester (a model) showed the same wait for `COPY table TO` in a query string of several statements, for unusual
spellings such as `COPY"t"TO STDOUT`, and for `EXPLAIN`. The proxy had matched only a lone statement, with a regular expression. It now classifies every
`COPY` by its syntax tree, at the cost of one parse, and a node accepts the flag for an `EXPLAIN` without volatile calls, locks or writes
(`proxy.TestExplainNeedsNoOutcomeOfPausedNode`, `proxy.TestExplainAnalyzeThatWritesRunsOnce`).

**Third find.** Another tester showed it for `EXPLAIN(ANALYZE)`, and `SELECT(id)` had it too: the proxy took the parenthesis as part of the first keyword.
The keyword now ends before it (`proxy.TestQueryWithParenthesisAfterKeywordNeedsNoOutcomeOfPausedNode`).

**Fourth fix.** `COPY (query) TO` still waited, because `compileCopy` did not know whether its query writes, and accepting the flag regardless would run `COPY (INSERT ... RETURNING ...)` twice.
It now compiles the query, at the cost of one more compilation per cached statement, and a node accepts the flag unless that is volatile (`proxy.TestCopyOfQueryNeedsNoOutcomeOfPausedNode`, `proxy.TestCopyOfVolatileQueryRunsOnce`).
