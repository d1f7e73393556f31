# A volatile subquery ran only for the first row of an inlined WITH query

Found by an independent tester (a model).

**Symptom.** With `WITH pending AS (...) INSERT ... SELECT (SELECT ... WHERE s.show_id = p.show_id FOR UPDATE SKIP LOCKED) FROM pending p`, three orders got one seat. It was a regression of 0.5.0.

**Cause.** A volatile subquery is cached during the run of each query whose columns it does not read. The binder took slots below the first slot of a query for those of an enclosing one. An inlined `WITH` query brings slots that were allocated earlier. The test of frame offsets had the same mistake.

**Fix.** Slot numbers no longer stand for levels. A slot is constant during a query if that query has recorded it as an outer input, and a frame offset is tested by its column references.
A constant column of an inlined `WITH` query with several references also counts as a value of its row, because PostgreSQL materializes that query.

**Cost.** None.

**Test.** `correlated_volatile_subqueries.sql` in `internal/sql/testdata`.
