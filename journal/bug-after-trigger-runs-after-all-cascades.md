# AFTER triggers ran after the referential actions of all rows

Found by an independent tester (a model). An `AFTER DELETE` trigger that moved the children of a later row came too
late: the cascade had deleted them.

**Cause.** `Batch.Finish` ran all actions, then all checks, then all triggers. PostgreSQL has one queue of them, by row.

**Fix.** Each action and check records how many trigger calls precede it, and runs at that point. Checks whose parent
exists still end together, in one read. The actions of one row always precede its triggers; PostgreSQL runs a trigger
first if its name sorts before `RI_ConstraintTrigger`, which needs a quoted name.

**Cost.** With an `AFTER` trigger on the parent, actions scan the children once per parent row.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
