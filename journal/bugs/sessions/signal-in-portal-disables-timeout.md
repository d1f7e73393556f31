# After a signal in a STABLE function, a portal ignored statement_timeout and cancellations

Found by an independent tester (a model). A cursor called a `STABLE` function that ran `pg_cancel_backend` and then slept for 8 s, under a timeout of 1 s. In row 2 it succeeded, and in row 400 of 800 kB it got 57014 only after 8 s.
A regression of [the announcement of irreversible effects](suspended-portal-repeats-slot-change.md); 0.5.0 passes.

**Cause.** The query has `SideEffects_NONE`. The node treated the announcement, which has no rows, as the suspension of the portal and stopped the statement's timer, although the proxy was still waiting for the first result.
After a real suspension, an interrupt only responds to the queued continuation, and the announcement had taken that from the queue.

**Fix.** Only a reply with results suspends a portal. After the announcement, a suspended query without side effects queues its continuation again.

**Rejected.** Treating the query as `SideEffects_POSSIBLE` from the signal on. The proxy records that property once, at the suspension, so the two would disagree.

**Ruled out**, by reading. `forbidRerun` sets `hasIrreversibleEffect` before it waits for the proxy, so a routine that caught a cancellation of that wait could have a later, unannounced effect.
That wait fails only by a cancellation, a timeout or a rollback, and `plpgsql.isCatchable` accepts none of them.

**Test.** `sim.TestSignalInCursorKeepsStatementTimeout`. `sim.TestSignalInStableFunctionKeepsAllRowsOfPortal` checks that the queued continuation loses no rows.
