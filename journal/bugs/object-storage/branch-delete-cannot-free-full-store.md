# In a full store, deleting a branch destroyed it but kept its pins

Found by an independent tester (a model). The command failed after 30 s, the branch was unusable, and the parent's writes never resumed.
Another tester (a model) showed that the same path deleted a running branch, which went on acknowledging commits: branch-delete-removes-running-branch-in-full-store.

**Cause.** If the challenge could not be written, the command deleted the branch's own objects unasked, hoping that this left space for the update of the registry. A branch that undid a `DELETE` has almost none.

**Fix.** The challenge and the update use [the reserve](canceled-load-keeps-store-full.md), and the special case is gone.

**Second fix.** A bucket with a quota has no reserve, so the command then did nothing there, which 0.5.0 had managed at times. The collector now ignores a branch that has no object, without a write.
The command deletes those objects if the challenge has passed, or if the branch has never started. Otherwise it names their prefix, for an operator who knows that the branch is stopped.

**Rejected.** Deleting a padding object to make room for the challenge: a store that counts its usage late is further above its quota than any padding, and the parent's logs take the room first.

**Cost.** One request per branch and cycle.

**Test.** `sim.TestBranchDeletionFreesFullStore`, with and without a reserve, whose store stays full until the parent's files are deleted; in 0.5.0, any deletion made room in it. `sim.TestBranchIsNotDeletedWithoutChallenge`.

**Open.** A branch that has run is not deleted from a store without any free space: `sim.TestKnownBugStoppedBranchIsNotDeletedFromFullStore`.
