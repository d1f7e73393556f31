# A failed check of advisory locks restarted an open transaction from its start

Found by an independent tester (a model), by reading. No release has this bug, and it was not reproduced on a real cluster.

**Symptom.** With an injected deadlock or owner timeout in the check of a session's locks, a later request of a transaction
called `RestartFrom(0)`. That position precedes the writes of the earlier requests, and only the current request runs again.

**Cause.** Every request started with a valid restart point without a savepoint. Its first step added the savepoint, but the check
runs before that step.

**Fix.** Only a transaction's first request starts with a valid restart point. Any other has none until it has created a savepoint,
so every earlier failure ends the transaction with `40001`.

**Cost.** None.

**Test.** `TestFailedLockVerificationNeverCommitsPartOfTransaction` in `internal/compute/session`.
