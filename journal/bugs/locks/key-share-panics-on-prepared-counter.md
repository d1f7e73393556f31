# FOR KEY SHARE ended a node during CREATE UNIQUE INDEX CONCURRENTLY

Found by an independent tester (a model). The node dereferenced nil while a counter update of the indexed column was committing.

**Cause.** The lock table took every prepared write of a key column for a put. A writer with an earlier catalog can hold a delta there.

**Fix.** The lock follows all prepared writers of its columns, by the function that other reads use.

**Cost.** None.

**Test.** `sim.TestKeyShareLockWaitsForPreparedDeltaOfItsColumn`.
