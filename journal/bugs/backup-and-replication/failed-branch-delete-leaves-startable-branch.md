# A branch started after a failed deletion, and its parent deleted it while it ran

Found by an independent tester (a model). The store refused to delete the branch's cluster state, and accepted that later.

**Cause.** The command first recorded the deletion, which the collector completes without a challenge. Only the absence of the cluster state stops a start.

**Fix.** It deletes that object first. A refusal then changes nothing, and after a later failure the branch is listed as incomplete.

**Cost.** One request.

**Test.** `sim.TestRefusedDeletionLeavesBranchIntact`.
