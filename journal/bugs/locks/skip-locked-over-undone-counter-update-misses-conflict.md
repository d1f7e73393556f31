# SKIP LOCKED over an undone counter update missed a conflict

Found by an independent tester (a model). A transaction added to a counter under a savepoint, found no row that matched, and rolled back. A concurrent update that would
have matched with that delta was no conflict.

**Cause.** Validation tests the written row, which lacks the reader's delta. [Plain scans](../transactions/scan-over-undone-delta-misses-update.md) record such rows in
their predicate, but a skipping read built its predicate only afterwards.

**Fix.** Scans and reads by key build the predicate first. Any write of a row that the reader has seen with its own delta is a conflict, also where that delta only
decided the order.

**Cost.** None without an own delta.

**Test.** `sim.TestSkipLockedOverUndoneDeltaIsValidated`.
