# A retry skipped the row that its own earlier attempt had locked

Found by an independent tester (a model), on real processes. Only one client ever locked each row, yet `SKIP LOCKED` skipped it and `NOWAIT` gave `55P03`: 3 times in 5,995
transactions while connections between nodes were reset, and never without that.

**Cause.** When its connection to a participant ends, a coordinator runs the request again at once. The participant kept the locks of the first attempt until its next sweep, up to
50 ms later, and reported them like those of any open transaction. The same held for the locks of any other transaction that had lost its coordinator.

**Fix.** `NOWAIT`, `SKIP LOCKED`, `lock_timeout` and `LOCK TABLE ... NOWAIT` wait for a holder whose connection has ended or whose coordinator is fenced.
On a cut link the participant notices neither, so each operation also has its session's random ID, and they wait for a holder of their own session. That covers the retries of the node,
of the proxy and of the client, for 10 bytes per operation.

**Rejected.** Waiting also for a holder with the requester's priority, as an earlier attempt has. Priorities are clock values, so two nodes can issue the same one, and
`sim.TestLargeBatchIsLockedOnAllOwnersAtOnce` then turned `NOWAIT` into a deadlock.

**Tests.** `internal/sim/abandoned_lock_test.go`.
