# Open differences from PostgreSQL in sessions and cursors

Found by independent testers (models), and by comparisons with PostgreSQL 18 during the fixes of related bugs. Each has a test in
`internal/proxy/known_bugs_test.go` that asserts its symptom. None has a small fix.

| Symptom | Cause, or why it is open |
|---|---|
| An invalid parameter fails at an Execute that follows a Sync, not at its Bind | Bind alone reaches no node. |
| A volatile portal runs past its row limit; `40001` replaces earlier results | See [the rejected fixes](bug-k7-protocol-differences.md). |
| A cursor without side effects keeps the time zone of `DECLARE`, and prevents no schema change | The proxy holds its formatted rows, and the node has ended its query. |
| A `FOR KEY SHARE` cursor returns a row whose other columns its transaction has updated | The columns that it reads are unchanged. |
| A pipeline with a session command is not retried, nor such a query string after a failover | See [the replay of query strings](bug-session-command-disables-server-retry.md). |
| An idle client of a paused proxy is not told that its advisory lock has expired | Only that proxy can reach the client. |
| A paused proxy's sessions stop protecting their database and temporary tables | A node takes the proxy for dead after 15 minutes, and a new node has never seen it. |

The last test uses a new node and `DROP DATABASE`. A simulated pause of 61 minutes also lost a temporary table, but took 46 s and
is not kept as a test.
