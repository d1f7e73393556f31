# lock_timeout failed a plain SELECT

Found by an independent tester (a model). With a timeout of 10 ms, over half of the reads of a row that was updated on two
nodes gave `55P03`.

**Cause.** The timeout applied to every wait, also that of a snapshot read or a validation for the outcome of a prepared
writer.

**Fix.** It does not apply when an operation that asks for no lock waits for a prepared transaction.

**Cost.** None.

**Test.** `sim.TestLockTimeoutDoesNotApplyToSnapshotRead`.
