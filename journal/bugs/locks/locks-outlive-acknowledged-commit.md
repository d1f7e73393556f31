# Locks outlived an acknowledged commit

Found by an independent tester (a model). After up to 0.6% of commits on two nodes, the same session found its own row locked
with `NOWAIT` or `SKIP LOCKED`.

**Cause.** The coordinator sent the outcome and replied at once, so the next request could overtake it. A rollback did the
same.

**Fix.** Commit and rollback wait until each participant with locks has applied the outcome, for at most 250 ms.

If a node does not answer in time, its locks outlive the reply. There `NOWAIT` waits for the outcome of a holder that has been
prepared for 250 ms or has lost its coordinator, and gives `40001` once the holder is 1.5 s old.

`SKIP LOCKED` waits in the same way for a row that it reads by key, and in a scan only if it would otherwise return too few rows.

**Rejected.** Waiting for all prepared holders makes each claim of a seat wait for the committing buyers. The rule of `NOWAIT` in every scan
would stop every consumer of a queue for as long as one row's outcome is unknown. Holding the reply until the node is sealed
breaks the bound of 2 s for every commit during a failure.

**Cost.** One round trip and one reply per participant for a transaction with locks on another node.

**Test.** `sim.TestLocksAreReleasedWhenTransactionHasEnded`, `sim.TestNoWaitReportsNoLockOfAcknowledgedCommit`.
`sim.TestSkipLockedWaitsForCommitOnCutLink` covers `SKIP LOCKED`.
