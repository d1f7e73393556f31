# The remaining rows of a cursor counted toward the next statement's timeout

Found by an independent tester (a model). The fix of [the timeout of fetches](../resource-limits/fetch-ignores-statement-timeout.md) caused it.

**Symptom.** A one-row `UPDATE` between two fetches, or `DECLARE ... WITH HOLD`, failed with `57014`.

**Cause.** A transaction runs one statement at a time, so the proxy first buffers the cursor's rows. One timeout covered them all.

**Fix.** Each chunk of those rows has its own timeout, also for a volatile cursor `WITH HOLD`. The wait for a discarded query
without side effects has none, because the node bounds it. A fetch still has one timeout as a whole.

**Rejected.** No timeout while buffering: a query that produces no further row would block the session without bound.

**Cost.** A statement behind an open cursor can take longer than its timeout, until the cursor ends or fills the buffer.

**Test.** `TestTimeoutExcludesRemainingRowsOfCursor` and `TestTimeoutExcludesStopOfDiscardedQuery` in `internal/proxy`.
