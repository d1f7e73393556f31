# psycopg's close() hid the error of a failed DECLARE

Found by an independent tester (a model).

**Symptom.** The application saw `0A000` in place of the error of `DECLARE ... WITH HOLD`, even of a retryable one.

**Cause.** psycopg looks the cursor up in `pg_cursors`, which was unsupported.

**Fix.** Each request says whether its session has a cursor. If it has none, `pg_cursors` is empty.

**Open.** With another cursor open, `pg_cursors` still gives `0A000` (`TestKnownBugCursorListFailsWithOpenCursor`). Its rows would
have to go from the proxy to the node. A table that is always empty was rejected as a wrong answer.

**Cost.** One field in a request.

**Test.** `TestTranscripts` in `internal/proxy`, with `testdata/cursors.txt`.
