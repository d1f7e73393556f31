# A closed cursor kept running, and failed COMMIT

Found by an independent tester (a model).

**Symptom.** `COMMIT` after `CLOSE` of a huge cursor waited for the whole query, or got `57014`.

**Cause.** The proxy could only ask the node to discard rows.

**Fix.** The node stops a query without side effects instead: at its next chunk, or by cancelling it after 250 ms.

**Cost.** None.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/portals.txt`.
