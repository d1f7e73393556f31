# The upgrade did not see that some indexes had changed

Found by an independent tester (a model). A unique index on a routine that used a corrected construct kept its outdated entries. Lookups
missed old rows, and their duplicates were accepted.

**Cause.** The upgrade selected indexes by a list of spellings, which cannot be complete.

**Fix.** It rebuilds every old index with an expression or a predicate. Since a routine [may depend on the session](bug-upgrade-overwrites-stored-generated-values.md),
it observes whether the evaluation reads the time zone or a setting, or fails to resolve a name. Only then, and if the index reaches none of
the commonly changed constructs, does it roll back, keep the entries and log the table.

**Rejected.** Invalidating those too: wrappers of `timestamptz::date` are common, and almost never changed.

**Cost.** The first statement waits for all those builds. A logged index must be created again: without its session nobody can compute its keys.

**Test.** `sim.TestUpgradeRebuildsIndexOnAnyRoutine`; `sim.TestUpgradeRebuildsChangedKeyTypeInIndexWithRoutine` for the rollback;
`sim.TestKnownBugUpgradeKeepsChangedIndexThatDependsOnSession` for the remainder.
