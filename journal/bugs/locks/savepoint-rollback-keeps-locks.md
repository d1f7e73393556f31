# ROLLBACK TO kept the locks taken after the savepoint

Found by an independent tester (a model). A row lock and an advisory lock of a failed nested block stayed until the outer
transaction ended.

**Cause.** A read under an explicit lock is protected by that lock alone, so no rollback released one.

**Fix.** Each mode of a lock records its savepoint. The `ROLLBACK TO` of a client releases the later modes, and tracks the
rows for validation instead. Exception handlers and statement retries keep their locks, and the catalog stays
locked. A statement that fails after a savepoint releases those locks at once, as in PostgreSQL. After an error of its own,
the proxy asks the node for that. It first ends a portal that is still streaming, as `ROLLBACK TO` would, which can delay the error
(`proxy.TestProxyErrorReleasesLocksOfStreamingSubtransaction`).

**Rejected.** Releasing without validation breaks serializability, because the client has seen the rows.

**Cost.** A writer gets `40001` if a row that it unlocked changes before its commit. From its third attempt it keeps those
row locks, so it does not starve. A failed subtransaction takes one more call to each participant.

**Test.** `sim.TestRollbackToSavepointReleasesLaterLocks`, `sim.TestFailedSubtransactionReleasesItsLocksAtOnce`.
