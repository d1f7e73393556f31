# A SELECT waited 30 s for a paused node, and got 40003

Found by an independent tester (a model).

**Symptom.** With the owner and both controllers paused, a plain `SELECT` ended after 32 s with an unknown outcome.

**Cause.** The proxy looked up the outcome of every request that could commit, because it did not know that it only read.

**Fix.** The last request of a transaction forbids writes if the earlier ones made none and its statements start like queries.
Such a request needs no lookup. The node enforces the flag. If it has sent nothing, it asks for the request again without it,
which the proxy remembers for the statement. Otherwise it sends an empty partial reply, and commits after the continuation.

**Rejected.** Deciding from the text in the proxy: `SELECT buy()` writes.

**Cost.** One more round trip for the first use, on each proxy, of a query that calls volatile functions, and for an open
transaction whose first write is a query that is sent with its `COMMIT`.

**Test.** `TestReaderNeedsNoOutcomeOfPausedNode`, `TestStreamingReaderNeedsNoOutcomeOfLostNode`,
`TestQueryThatWritesCommitsOnceAfterLostReply` in `internal/proxy`.
