# A SKIP LOCKED scan skipped the row of its own lost attempt

Found by an independent tester (a model). After its node was killed, the only client's retry found the last seat "sold out" in 15 of 16 rounds.

**Cause.** [The earlier fix](lock-of-abandoned-attempt.md) made only locking reads by key wait for an abandoned holder. Scans and claims skip rows on another path.

**Fix.** Every skipping read waits for a holder of its own session, or an open one that has lost its coordinator, and starts again. A prepared holder of another session
is still skipped, because it may commit.

**Cost.** Up to one sweep, 50 ms, after the loss of a node.

**Test.** `internal/sim/abandoned_lock_test.go`.
