# A query string that wrote through SELECT was not retried

Found by an independent tester (a model). `BEGIN; SELECT ...; SET LOCAL ...; SELECT sell(); COMMIT` in one query string gave 40001 after a conflict, although the client had seen nothing.

**Cause.** The last batch looked read-only, so its node asked the proxy for permission to commit, with a partial reply that has no results. The proxy flushed its output at every partial reply, and cannot repeat what the client has received.

**Fix.** A partial reply without results flushes nothing. `DISCARD PLANS` and `DISCARD SEQUENCES`, which another tester saw ending the retries, no longer do. The reference now also says that a change of the session-level advisory locks ends the retries of such a string.

**Cost.** None.

**Test.** `proxy.TestQueryStringThatWritesThroughQueryIsRetried`.
