# ON CONFLICT did not match an old index with an IN list of columns

Found by an independent tester (a model). It was a regression before the release of 0.6.0.

**Symptom.** After the upgrade, an upsert with the key or the predicate of such a unique index got 42P10.

**Cause.** The target had the [current binding rules](../../decisions/binding-versions.md) and the index the old ones, so equal text gave different trees.

**Fix.** Inference also binds a copy of each unique index with the rules of the target, and ignores a copy that those refuse. The index computes its entries as before. The first attempt copied
the pointers to the keys, and so changed the cached catalog; the test caught it with a second index that the current rules refuse.

**Cost.** Such an index is bound twice when an upsert is compiled. A target with `ARRAY[...]` of a domain over an array gets 0A000, like any new text with it.

**Test.** `TestConflictTargetMatchesOldIndexWithSameText` in `internal/sql`.
