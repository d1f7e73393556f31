# An error on the prefix of one branch stopped garbage collection

Found by reading, as a regression of the check for a branch without objects, once that ran in every update and not only in a full store. It was reproduced in a unit test only.

**Symptom.** While storage rejected the HEAD request for one branch's list of inherited files, each update of the collector failed.

**Cause.** `updateBranches` returned the error, although it had the pins of the branch in memory.

**Fix.** It logs a warning and keeps those pins, which never change. Without them the update still fails. A transient error is retried, and delays the update as with any other request.

**Test.** `history.TestBranchKeepsCachedPinsIfHeadFails`.
