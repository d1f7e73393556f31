# Some comparisons conflict with every row

Found by an independent tester (a model). A scan for `price > 100` got `40001` after the insert of a price of 1. The same
holds for floats, `IN` lists, and a column that was added with a default.

**Cause.** The owner of a partition judges a write by comparing encoded fields, without the catalog. Numerics and floats are
not ordered by their bytes, and an absent field may mean the default.

**Fix.** None; the bug is open. It needs typed comparisons and defaults in the storage layer, where a mistake misses a
conflict. The `40001` is safe. An index on the column avoids it, because its keys are ordered.

**Test.** `sim.TestKnownBugNumericComparisonConflictsWithEveryRow` is expected to fail, and passes while the bug shows.
