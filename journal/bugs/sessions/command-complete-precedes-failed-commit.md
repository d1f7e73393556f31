# A simple query reported success before its commit failed

Found by an independent tester (a model).

**Symptom.** An `INSERT` that violated a deferred key got `INSERT 0 1` and then `23503`.

**Cause.** The tag of the last statement was sent whatever the commit did.

**Fix.** The proxy removes that tag when the commit at the end of a Query message fails.

**Cost.** None.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/error_order.txt`.
