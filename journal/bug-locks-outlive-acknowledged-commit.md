# Locks outlived an acknowledged commit

Found by an independent tester (a model). After up to 0.6% of commits on two nodes, the same session found its own row locked
with `NOWAIT` or `SKIP LOCKED`.

**Cause.** The coordinator sent the outcome and replied at once, so the next request could overtake it. A rollback did the
same.

**Fix.** Commit and rollback wait until each participant with locks has applied the outcome, for at most 250 ms.

If a node does not answer in time, its locks outlive the reply. There `NOWAIT` waits for the outcome of a holder that has been
prepared for 250 ms or has lost its coordinator, and gives `40001` once the holder is 1.5 s old.

**Open.** In that case `SKIP LOCKED` skips the row until the node has the outcome, which any other participant can supply after
400 ms. Skipped rows are outside the transaction, so no result is wrong.

**Rejected.** Waiting for all prepared holders makes each claim of a seat wait for the committing buyers. The rule of `NOWAIT`
would stop every consumer of a queue for as long as one row's outcome is unknown. Holding the reply until the node is sealed
breaks the bound of 2 s for every commit during a failure.

**Cost.** One round trip and one reply per participant for a transaction with locks on another node.

**Test.** `sim.TestLocksAreReleasedWhenTransactionHasEnded`, `sim.TestNoWaitReportsNoLockOfAcknowledgedCommit`.
`sim.TestKnownBugSkipLockedSkipsRowOfCommitOnCutLink` passes while the open part shows.
