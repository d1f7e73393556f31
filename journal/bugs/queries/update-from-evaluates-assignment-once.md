# UPDATE ... FROM evaluated its assignments once per target row

Found by a comparison with PostgreSQL 18. With three matches, `nextval` advanced by 1 in place of 3, and an error in a later
match was not raised.

**Cause.** Further matches were skipped before the assignments.

**Fix.** They are skipped after them. Each match sees the row as it was before the statement, because [the locking read hides
own writes](update-sees-write-of-own-routine.md).

**Cost.** One evaluation per match.

**Test.** `internal/sql/testdata/change_order.sql`, with outcomes recorded from PostgreSQL.
