# In a full store, deleting a branch destroyed it but kept its pins

Found by an independent tester (a model). The command failed after 30 s, the branch was unusable, and the parent's writes never resumed.
Another tester (a model) showed that the same path deleted a running branch, which went on acknowledging commits: branch-delete-removes-running-branch-in-full-store.

**Cause.** If the challenge could not be written, the command deleted the branch's own objects unasked, hoping that this left space for the update of the registry. A branch that undid a `DELETE` has almost none.

**Fix.** The challenge and the update use [the reserve](canceled-load-keeps-store-full.md), and the special case is gone.

**Cost.** On a bucket that has reached its quota, the command changes nothing and says that the quota must be raised.

**Test.** `sim.TestBranchDeletionFreesFullStore`, whose store stays full until the parent's files are deleted; before, any deletion made room in it. `sim.TestBranchIsNotDeletedWithoutChallenge`.
