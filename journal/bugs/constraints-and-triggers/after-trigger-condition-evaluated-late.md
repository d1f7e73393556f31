# The condition of an AFTER trigger was evaluated at the end of the statement

Found by an independent tester (a model). A guard that the first row's trigger sets skipped the trigger of the second
row.

**Cause.** Every row was queued, and the condition was evaluated when the trigger ran.

**Fix.** It is evaluated when the row changes, so other rows do not count against the limit of the queue either.

**Cost.** None.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
