# AFTER triggers ran after the referential actions of all rows

Found by an independent tester (a model). An `AFTER DELETE` trigger that moves children to another parent came too late:
the cascade had deleted them.

**Cause.** `Batch.Finish` ran all actions, then all checks, then all triggers. PostgreSQL has one queue of them, by row
and then by name.

**Fix.** Actions, checks and trigger calls carry the number of their row, and run in that order. A trigger whose name
sorts before `RI_ConstraintTrigger` precedes the actions of its row. Checks whose parent exists still end together, in
one read.

`NO ACTION` checks got their turn among the cascades in [a later fix](no-action-check-follows-all-cascades.md).

**Cost.** With an `AFTER` trigger on the parent, actions scan the children once per parent row.

**Test.** `internal/sql/testdata/own_writes.sql`, with outcomes recorded from PostgreSQL.
