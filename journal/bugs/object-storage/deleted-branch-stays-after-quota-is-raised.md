# A deleted branch stayed registered if the bucket got space soon

Found by an independent tester (a model), in an unreleased [fix for buckets with a quota](branch-delete-cannot-free-full-store.md).

**Symptom.** `spate branch delete` succeeded, the quota was raised, and the branch kept its name and its pins as `incomplete`.

**Cause.** The command cannot update the registry in such a bucket. The collector looked for a branch without objects only while it had itself found the store full.

**Fix.** It looks in every cycle.

**Cost.** One HEAD request per branch and cycle.

**Test.** `sim.TestBranchDeletionEndsAlthoughOnlyItsCommandFoundTheStoreFull`.
