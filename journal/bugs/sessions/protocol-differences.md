# Errors appeared at other positions than in PostgreSQL

Found by comparing transcripts with PostgreSQL; see [proxy-requests](../../decisions/proxy-requests.md).

**Symptom.** A bad parameter was reported after BindComplete. Close took effect after a failed message. A cancellation replaced
the results of earlier statements. A volatile cursor `WITH HOLD` was evaluated at its `DECLARE`.

**Cause.** The proxy answers Bind and Close before a node has run the earlier messages, and ran such a cursor as an ordinary
statement.

**Fix.** The node marks errors from before the start of a statement, and the proxy then removes the unsent BindComplete. An error
restores the statements that later messages closed. Completed results are confirmed after a cancellation. A cursor `WITH HOLD` is
an ordinary cursor, whose remaining rows are fetched before the commit.

**Rejected.** [Earlier results after `40001`](remaining-session-differences.md): they may rest on a speculation.

**Cost.** None.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/error_order.txt` and
`testdata/portals.txt`.
