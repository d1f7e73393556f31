# After the upgrade, a view with a constant column as a frame offset gave 42P10

Suspected by an independent tester (a model), and reproduced by a developer.

**Symptom.** 0.5.0 accepted `ROWS width PRECEDING` if `width` was a constant of a merged subquery. Each query of such a view failed after the upgrade.

**Cause.** The test of frame offsets had been changed from slots to column references, as in PostgreSQL, for stored text too.

**Fix.** Text of [earlier releases](../../decisions/binding-versions.md) may name a column that reads no slot. Printing a definition that compiles only under the old rules warns that a dump cannot restore it.

**Cost.** None.

**Test.** `ddl.TestOldViewKeepsConstantColumnAsFrameOffset`.
