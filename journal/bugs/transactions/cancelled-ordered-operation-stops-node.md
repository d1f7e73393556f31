# A cancelled ordered operation stopped its compute node

Found by an independent tester (a model). Requests with `statement_timeout` held a hot row and used uncached rows of another node. That node
answered nothing for 5 s, and then exited with `the transaction engine has not answered for 40 heartbeats`.

**Cause.** For a cancelled operation, `waitFor` sets the status and returns without releasing the central mutex. `stepPreceding` returned the
operation's predecessor as a blocker before it checked the status, so `runOperation` looped. The predecessor needed that mutex to finish its read from storage.

**Fix.** `stepPreceding` checks the status first, so every status that `waitFor` sets ends the operation. `runOperation` is the only caller of `waitFor`,
and all its steps go through `stepPreceding`.

**Test.** `txn.TestCancelledOperationDoesNotWaitForPredecessor`.
