# A routine ignored its own `lock_timeout` and `transaction_read_only`

Found by an independent tester (a model). After `set_config` of either, the same routine still waited without bound, or deleted rows.

**Cause.** Both were copied into the session and the transaction only when a statement of the client began.

**Fix.** One function derives that state, after each change and each restore of the settings. It updates the copy of the session that a running cursor has, and ends
speculation under a lock timeout.

**Cost.** None.

**Test.** `sim.TestRoutineObeysItsOwnSettings`.
