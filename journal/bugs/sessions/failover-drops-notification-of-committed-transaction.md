# COMMIT succeeded after a node failure, without its notification

Found by an independent tester (a model). A transaction notified, became `READ ONLY` and lost its node. `COMMIT` succeeded on another node, and no listener got the
notification.

**Cause.** A read-only transaction without writes can continue elsewhere, but a notification becomes a write only at the commit. The guard covered only `NOTIFY` after
`READ ONLY`.

**Fix.** A transaction with pending notifications offers the proxy no snapshot, so it gets 40001.

**Cost.** None.

**Test.** `sim.TestTransactionWithNotificationDoesNotContinueOnAnotherNode`.
