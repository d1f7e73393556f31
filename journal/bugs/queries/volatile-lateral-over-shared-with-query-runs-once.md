# A volatile LATERAL subquery over a shared WITH query ran once

Found by an independent tester (a model). If it read only a constant column of a `WITH` query with several references, all rows got the same `nextval` or UUID.

**Cause.** Inlining replaced the column with its constant, so the subquery depended on no slot. The fix of volatile-subquery-over-with-query-runs-once
marked such constants, but only subqueries in expressions read the mark.

**Fix.** A `WITH` query with several references and a constant column is not inlined if the statement has a call with the name of a volatile function,
a row lock or a `LATERAL` subquery. The test is syntactic, because inlining is decided before the rest of the statement is bound. The earlier mark remains
for a subquery in an expression that is volatile only through a view or an operator.

**Cost.** Such a query is materialized, as in PostgreSQL, so outer conditions do not reach its indexes. `NOT MATERIALIZED` restores that.

**Test.** `correlated_volatile_subqueries.sql` in `internal/sql/testdata`.

Another tester (a model) measured the cost, shared-with-query-with-constant-loses-index: two point lookups in such a query over 200,000 rows take 242 ms instead of 25 ms, also if the volatile call is only in the outer select list.
