# ON UPDATE CASCADE moved children twice

Found by an independent tester (a model). `SET number = number + 1` on parents attached 5,328 of 9,000 children to
another parent.

**Cause.** Each old key had its own scan with a new savepoint, so after a flush the scan for key 2 found the children
just moved from 1.

**Fix.** The changes of one foreign key find their children at one savepoint, as long as that equals running them in
order. `countIndependentChanges` starts a new group when a change moves the children of an earlier one, needs a unique
key that an earlier one frees, or can run a routine. The first two cases gave a false 23503 and 23505.

**Rejected.** One savepoint for all changes: a row that two foreign keys update in turn leaves its own children at the
intermediate key.

**Cost.** One scan per parent row if the child has a `BEFORE` trigger for the action, or if a chain of keys is part of a
unique key of the child. Without an index on the referencing columns each is a whole scan, as in PostgreSQL.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
