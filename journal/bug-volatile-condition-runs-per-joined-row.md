# A volatile condition ran for each joined row

Found by an independent tester (a model). `FROM orders o LEFT JOIN items ... WHERE o.id = 1 AND charge(o.id)` charged an order with three items three times; PostgreSQL charges it once.

**Cause.** Volatile conditions run above the whole join. PostgreSQL runs one in the scan of the table that it reads.

**Fix.** The condition stays above the join, and keeps its result while the primary keys of the tables that it reads are unchanged (`withSharedResults`).

**Rejected.** Moving it into the scan adds calls for rows that the join then drops. With another join order than PostgreSQL's, that would charge orders that neither server charged before.
Keeping the results of all rows takes memory that grows with the table.

**Open.** The calls still repeat if the relation is a function or an unmerged subquery, which has no key, or if the row recurs after others.
`TestKnownBugVolatileConditionOnFunctionRunsPerJoinedRow` shows the first.

**Test.** `internal/sql/testdata/volatile_join_conditions.sql`, with outcomes recorded from PostgreSQL.
