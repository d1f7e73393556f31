# A command inside a query string turned off the server's retry

Found by an independent tester (a model).

**Symptom.** A whole transaction in one string got `40001` for one conflict if it had `SET LOCAL` or `SAVEPOINT` after a
statement.

**Cause.** A command ends a request, and a node retries only one request.

**Fix.** The proxy repeats the statements of a query string from the start of their transaction, up to ten times, if it has sent
none of their output. It does not if they changed a session-level lock, a prepared statement or a cursor. A pipeline with such a
command still gets `40001`.

**Rejected.** Replaying pipelines: the proxy would have to keep a copy of every message, and undo Parse and Close.

**Cost.** None without a conflict.

**Test.** `TestQueryStringWithCommandIsRetried` in `internal/proxy`.
