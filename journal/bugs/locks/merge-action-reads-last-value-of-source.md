# An action of MERGE read the currval of the last source row

Found by an independent tester (a model). With `nextval` in the `USING` subquery and `currval` in the action, four rows got 4, 4, 4, 4.

**Cause.** The locks were taken one row at a time, but the join below them read a batch of source rows before it looked up their targets.

**Fix.** If the join has side effects, and a condition or an assignment calls `currval`, `lastval` or `current_setting`, the join gets a demand for one row.
As in PostgreSQL, the result still depends on the plan: a hash join that stores the source reads all of it first. A call inside a subquery or a routine is not detected.

**Cost.** Such a `MERGE` looks up one row per round trip.

**Test.** `sim.TestMergeActionReadsSessionStateOfItsSourceRow`.
