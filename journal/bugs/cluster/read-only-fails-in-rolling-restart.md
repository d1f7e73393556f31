# A rolling restart fails READ ONLY transactions

Found by an independent tester (a model). After SIGTERM of its coordinator, the next read got `40001`.

**Cause.** Only the coordinator holds the snapshot, its catalog version, the cursors and the retention of old versions.

**Fix.** Each reply, also that of a failed subtransaction, gives the proxy the snapshot, whether it is verified, and a hash of the catalog. If the
node is lost, the proxy starts the transaction on another with these. That snapshot never advances, and its node keeps the versions from then on.
Until then the proxy asks every node, once a second, to keep them, within the usual bound for idle readers.

**Open.** The transaction still gets a safe `40001` if it has a lock or a volatile cursor, is sending a result, or the catalog has changed. After only
one statement its snapshot is unverified, so any newer version fails it too. Closing these needs old catalogs, and cursors that can move.

**Rejected.** A new snapshot would remove the error and break repeatable reads. A timestamp of the catalog in place of its hash failed
whenever the replacement node took the transaction.

**Cost.** About 35 bytes per reply of such a transaction.

**Test.** `sim.TestReadOnlyTransactionContinuesOnAnotherNode`, `sim.TestReadOnlyTransactionContinuesOnlyWithoutLocksAndSchemaChanges` (which shows the open part),
`sim.TestIdleReadOnlyTransactionKeepsVersionsWithoutItsNode`, `sim.TestFailedReadOnlySubtransactionContinuesOnAnotherNode`.
`sim.TestKnownBugReadOnlyTransactionWithLockIsLostWithItsNode` passes while the open part shows.
