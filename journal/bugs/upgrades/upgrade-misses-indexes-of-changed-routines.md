# The upgrade did not see that some indexes had changed

Found by an independent tester (a model). A unique index on a routine that used a corrected construct kept its outdated entries. Lookups
missed old rows, and their duplicates were accepted.

**Cause.** The upgrade selected indexes by a list of spellings, which cannot be complete.

**Fix.** It rebuilds every old index with an expression or a predicate. Since a routine [may depend on the session](upgrade-overwrites-stored-generated-values.md),
an index that calls one [stays valid only if its entries are unchanged](upgrade-rebuild-corrupts-correct-index.md).

**Rejected.** The first fix kept the old entries, as valid, if the evaluation read a setting. They could be outdated too.

**Cost.** The first statement waits for all those builds. An invalid index must be created again: without its session nobody can compute its keys.

**Test.** `sim.TestUpgradeDetectsChangedIndexOnAnyRoutine`, `sim.TestUpgradeDetectsChangedKeyTypeInIndexWithRoutine`, `sim.TestUpgradeInvalidatesIndexThatDependsOnSession`.
