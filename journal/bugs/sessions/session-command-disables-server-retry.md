# A command inside a query string turned off the server's retry

Found by an independent tester (a model).

**Symptom.** A whole transaction in one string got `40001` for one conflict if it had `SET LOCAL` or `SAVEPOINT` after a
statement.

**Cause.** A command ends a request, and a node retries only one request.

**Fix.** The proxy repeats the statements of a query string from the start of their transaction, up to ten times, if it has sent
none of their output. It does not if they changed a session-level lock, a prepared statement or a cursor. For a pipeline it keeps up to
128 KiB of messages, undoes their Parse, Bind and Close, and reads them again. Both are also repeated three times after a move or a
schema change, and once after the loss of their node.

**Open.** A request that changes its session-level advisory locks before such a command still gets `40001`, although the client has seen nothing; an independent tester (a model) noticed it. The proxy has already
applied the change, and cannot undo it: a repetition would lock or unlock twice. No fix was attempted. `proxy.TestKnownBugSessionLockBeforeCommandPreventsRetry` shows it.

**Cost.** A copy of each extended message that starts a transaction.

**Test.** `TestQueryStringWithCommandIsRetried`, `TestTransactionWithCommandIsReplayed` and `TestPipelineWithLastingEffectIsNotReplayed` in `internal/proxy`.
