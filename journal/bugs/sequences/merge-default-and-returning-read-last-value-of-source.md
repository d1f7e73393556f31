# A default and `RETURNING` of `MERGE` read the `currval` of the last source row

Found by an independent tester (a model). With `nextval` in the source, `DEFAULT currval(...)` stores 4, 4, 4, 4 where PostgreSQL stores 1, 2, 3, 4. 0.5.0 does the same.

**Cause.** The join reads its source in batches unless a condition or an explicit assignment reads the session's state. Defaults, `RETURNING`, subqueries, routines and `nextval` are not examined.

**Fix.** The join reads one row at a time if it has side effects, and the statement has `currval`, `lastval`, `set_config`, a routine or a trigger anywhere, or an action has a side effect, or a default or check with one of those.

**Failed attempt.** Doing so for every source with side effects. A tester measured 4.9 s in place of 0.27 s for 20,000 rows whose `nextval` nothing read.

**Cost.** A round trip for each row in those cases.

**Test.** The last statements of `internal/sql/testdata/merge.sql`.
