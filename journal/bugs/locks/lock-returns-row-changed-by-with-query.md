# FOR UPDATE returned a row that its own WITH query had changed

Found by the generated sessions that are compared with PostgreSQL 18, which omits such a row.

**Cause.** The locking read hides the statement's writes, and nothing compared its rows with them.

**Fix.** A locking clause after a data change in `WITH` omits the keys in the statement's set of changed rows.

**Cost.** Such a statement uses no escrow update.

**Test.** `internal/sql/testdata/change_order.sql`, with outcomes recorded from PostgreSQL.

An independent tester (a model) then found that a change of another table also enabled the filter, which omitted rows at the
boundaries of batches. Only an earlier change of the locked table does: `TestChangeOfOtherTableDoesNotAffectLockingSubquery`.
