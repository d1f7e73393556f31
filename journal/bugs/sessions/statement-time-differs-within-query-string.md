# statement_timestamp() differed from now() in the query string of BEGIN

Found by an independent tester (a model).

**Symptom.** `BEGIN; SELECT now() = statement_timestamp()` gave false.

**Cause.** The time of a statement was the arrival of its request at the node. In PostgreSQL it is that of the client's message.

**Fix.** A request from the same message as `BEGIN`, or as the transaction's previous request, keeps that time.

**Cost.** One field in a request.

**Test.** `TestStatementsOfQueryStringShareTheirTime` in `internal/proxy`.
