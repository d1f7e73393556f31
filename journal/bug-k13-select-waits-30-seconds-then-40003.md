# A SELECT waited 30 s for a paused node, and got 40003

Found by an independent tester (a model).

**Symptom.** With the owner and both controllers paused, a plain `SELECT` ended after 32 s with an unknown outcome.

**Cause.** The proxy looked up the outcome of every request that could commit, because it did not know that it only read.

**Fix.** A request of statements that start like queries forbids writes. The node enforces that: for a volatile statement, or a
transaction that has written, it asks for the request again without the flag, which the proxy remembers for the statement. A lost
request with the flag needs no lookup, and nor does the bare `COMMIT` of a transaction that has not written.

**Rejected.** Deciding from the text in the proxy: `SELECT buy()` writes.

**Cost.** One more round trip for the first use, on each proxy, of a query that calls volatile functions.

**Test.** `TestReaderNeedsNoOutcomeOfPausedNode`, `TestQueryThatWritesCommitsOnceAfterLostReply` in `internal/proxy`.
