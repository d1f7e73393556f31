# A command inside a query string turned off the server's retry

Found by an independent tester (a model).

**Symptom.** A whole transaction in one string got `40001` for one conflict if it had `SET LOCAL` or `SAVEPOINT` after a
statement.

**Cause.** A command ends a request, and a node retries only one request.

**Fix.** The proxy repeats the statements of a query string from the start of their transaction, up to ten times, if it has sent
none of their output. It does not if they released a session-level lock, or changed a prepared statement or a cursor. For a pipeline it keeps up to
128 KiB of messages, undoes their Parse, Bind and Close, and reads them again. Both are also repeated three times after a move or a
schema change, and once after the loss of their node.

At first any change of the session-level advisory locks before such a command prevented the repetition, which would have locked twice; an independent tester (a model) noticed it. The proxy now restores the earlier
list: it releases the new locks and resets the counts of the others (`proxy.TestReplayCountsEachChangeOfSessionLocksOnce`).

**Open.** A request that has released a lock before the command still gets `40001`. Another session may have taken that lock, and the earlier statements would run again without it. Postponing the release to the
end of the query string would need the node to treat the session's own released grant as free. `proxy.TestKnownBugSessionUnlockBeforeCommandPreventsRetry` shows it.

**Cost.** A copy of each extended message that starts a transaction.

**Test.** `TestQueryStringWithCommandIsRetried`, `TestTransactionWithCommandIsReplayed` and `TestPipelineWithLastingEffectIsNotReplayed` in `internal/proxy`.
