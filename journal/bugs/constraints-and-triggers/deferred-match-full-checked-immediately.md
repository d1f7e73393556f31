# A deferred MATCH FULL was checked at once

Found by an independent tester (a model). A transaction could not fill the two columns of a deferred foreign key in two
statements.

**Cause.** `addChildRow` returned the error for a partly NULL key itself.

**Fix.** It queues an ordinary check, for which no parent counts.

**Cost.** None.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
