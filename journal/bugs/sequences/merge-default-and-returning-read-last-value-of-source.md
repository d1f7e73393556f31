# A default and `RETURNING` of `MERGE` read the `currval` of the last source row

Found by an independent tester (a model). With `nextval` in the source, `DEFAULT currval(...)` stores 4, 4, 4, 4 where PostgreSQL stores 1, 2, 3, 4. 0.5.0 does the same.

**Cause.** The join reads its source in batches unless a condition or an explicit assignment reads the session's state. Defaults, `RETURNING`, subqueries, routines and `nextval` are not examined.

**Open.** Reading one row at a time whenever the source has side effects would cover all of them, at a round trip for each row. It was not tried.

**Test.** `sql.TestKnownBugMergeDefaultReadsLastValueOfSource`.
