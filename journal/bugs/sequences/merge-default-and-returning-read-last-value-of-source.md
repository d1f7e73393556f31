# A default and `RETURNING` of `MERGE` read the `currval` of the last source row

Found by an independent tester (a model). With `nextval` in the source, `DEFAULT currval(...)` stores 4, 4, 4, 4 where PostgreSQL stores 1, 2, 3, 4. 0.5.0 does the same.

**Cause.** The join reads its source in batches unless a condition or an explicit assignment reads the session's state. Defaults, `RETURNING`, subqueries, routines and `nextval` are not examined.

**Fix.** The join reads one row at a time whenever it has side effects. The list of calls that could observe them is deleted.

**Cost.** A round trip for each row of a source with side effects.

**Test.** The last statements of `internal/sql/testdata/merge.sql`.
