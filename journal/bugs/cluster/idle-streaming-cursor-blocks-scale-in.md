# An idle transaction with a large cursor kept a drained node running

Found by an independent tester (a model).

**Symptom.** The node did not exit after five idle minutes.

**Cause.** A request that waited for a continuation counted as running.

**Fix.** A transaction is idle from each partial reply until its continuation.

**Cost.** None.

**Test.** `TestSuspendedPortalBecomesAbandoned` in `internal/compute/session`.
