# EXECUTE did not check an argument whose inferred type is a domain

Found by an independent tester (a model). After `PREPARE p AS SELECT array_append(prices, $1) FROM seats`, `EXECUTE p (-1)` returned `{1,-1}` for an array of `positive`. PostgreSQL gives 23514.

**Cause.** The plan leaves that check [to Bind](../sessions/domain-parameter-fails-at-execute.md), which the arguments of `EXECUTE` did not pass.

**Fix.** They get the same check, after the statement is prepared again, because they may have changed the catalog.

**Cost.** One more check for each such argument.

**Test.** `proxy.TestExecuteChecksInferredDomainOfArgument`.
