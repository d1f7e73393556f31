# FOR UPDATE returned a row that a routine in its select list changed

Found by a comparison with PostgreSQL 18, which omits such a row.

**Cause.** The test for changed rows ran before the outputs.

**Fix.** If the statement calls a volatile routine, the outputs with side effects are evaluated between the lock and that test.

**Rejected.** PostgreSQL evaluates them before it locks. A routine would then run for rows that `SKIP LOCKED` skips.

**Cost.** As in PostgreSQL, omitted rows do not count for `LIMIT`. So `SELECT process(id) ... LIMIT 1 FOR UPDATE` processes every
row if `process` changes it. The locking clause belongs in a subquery.

**Test.** `internal/sql/testdata/lock_outputs.sql`, with outcomes recorded from PostgreSQL.
