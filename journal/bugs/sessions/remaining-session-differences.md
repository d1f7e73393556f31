# Open differences from PostgreSQL in sessions and cursors

Found by independent testers (models), and by comparisons with PostgreSQL 18 during the fixes of related bugs. Each has a test in
`internal/proxy/known_bugs_test.go` that asserts its symptom.

| Symptom | Why it is open |
|---|---|
| `40001` replaces the earlier results of its request | A result may leave a node only once its reads are validated, and the conflict is the failure of that validation. Sending it anyway could show data that never committed. Confirming the completed statements after the conflict, as after a cancellation, was tried and delivered no result. Validating after each statement would end the server's retries and cost a storage round each. |
| An idle client of a paused proxy is not told that its advisory lock has expired | Only the paused process can write to the client's socket. Keeping the lock instead would break the promise that a failed proxy's locks expire, since nodes cannot tell a cut from a failure. A proxy that reaches no node could end the connection after 5 s, but then a lock would not survive an outage of the nodes, as promised. |
| A silent proxy's sessions stop protecting their database and temporary tables | It takes a cut of 15 minutes, or a new controller and a new node. See [the attempts](../schema-changes/drop-database-ignores-paused-proxy.md). The session then gets `3D000`, even if a new database has the name, or `3F000` for its temporary schema. |
| Workers that claim one row with `FOR UPDATE` but without `SKIP LOCKED` get `40001` for a deadlock | See [the attempt](../locks/retry-lock-deadlocks-queue-worker.md). |
