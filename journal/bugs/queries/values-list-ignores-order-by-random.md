# VALUES ... ORDER BY random() was not shuffled

Found by an independent tester (a model).

**Symptom.** Every draw returned the first row.

**Cause.** `VALUES` did not store a volatile sort key in a slot, so the planner dropped it as a key that reads no column.

**Fix.** It stores its keys as `SELECT` does.

**Cost.** None.

**Test.** `volatile_sharing.sql` in `internal/sql/testdata`.
