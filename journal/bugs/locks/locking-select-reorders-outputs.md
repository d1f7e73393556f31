# FOR UPDATE evaluated outputs out of order

Found by an independent tester (a model). It was a regression of
[an earlier fix](lock-returns-row-changed-by-its-output.md): `current_setting` saw what a later output of its row had set.

**Cause.** Only the outputs with side effects moved before the test for changed rows.

**Fix.** Each earlier output that is not immutable moves with them.

**Cost.** A subquery evaluates those outputs even if they are unused.

**Test.** `internal/sql/testdata/lock_outputs.sql`.
