# An invalid parameter failed at a later Execute, or never

Found by an independent tester (a model), and by comparing transcripts with PostgreSQL 18.

**Cause.** Bind alone reached no node.

**Fix.** Unless the portal's Execute follows directly, the proxy queues a step that only parses the parameters.

**Cost.** Such parameters are sent twice, and Bind with Sync is a request.

**Test.** `internal/proxy/testdata/binding_errors.txt`, recorded from PostgreSQL.
