# The restart of a query with statistics repeated the volatile check of a parameter

Found by an independent tester (a model), before any release had it. The first join of tables without statistics drew two values for a parameter whose domain's check calls `nextval`.

**Cause.** A query may restart until its first row. [The check before the statement](second-use-of-parameter-skips-volatile-domain-check.md) precedes that, and marks the query as volatile only if the check uses a table.

**Fix.** A query that has run such a check does not restart.

**Cost.** That execution keeps the plan that was made without statistics, like any volatile query.

**Test.** `sql.TestLoadOfStatisticsDoesNotRepeatVolatileParameterCheck`.
