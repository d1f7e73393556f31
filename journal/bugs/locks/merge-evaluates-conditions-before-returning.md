# MERGE evaluated later conditions before the RETURNING list of a row

Found by an independent tester (a model). With `set_config` in `RETURNING` and `current_setting` in a `WHEN` condition, it inserted 1 row of 4.
It was a regression of the fix of merge-ignores-commit-of-earlier-lock-holder.

**Cause.** A batch of locks evaluates its conditions first. The test for an observable order looked for side effects only in the assignments.

**Fix.** A call of `set_config` anywhere in the statement counts as such a side effect.

**Cost.** Such a `MERGE` with a condition that is not immutable locks one row per round trip.

**Test.** `sim.TestMergeConditionReadsSettingOfEarlierReturning`.
