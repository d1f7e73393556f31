# A PREPARE before the first query of a transaction turned off the server's retry

Found by an independent tester (a model). `BEGIN; PREPARE ...; SELECT ...; SET LOCAL ...; UPDATE ...; COMMIT` in one query string got `40001` for one conflict, and succeeded without the `PREPARE`. 0.5.0 had it too.

**Cause.** The proxy creates a replay point only while its batch is empty, and created none at `PREPARE`. That command queues a step that describes the statement, so the next query found a batch and got no point either.

**Wrong guesses.** That `PREPARE` opens the transaction on a node: it does not. That [the missing retry after an unlock](session-command-disables-server-retry.md) has the same cause: that request has a point, which the proxy
refuses to use because the session no longer holds its locks.

**Fix.** `PREPARE` creates a point, as `EXECUTE` and `DECLARE` do. A replay restores the prepared statements from before it.

**Cost.** One copy of the session's map of prepared statements for such a transaction.

**Test.** `proxy.TestQueryStringThatStartsWithPrepareIsReplayed`.
