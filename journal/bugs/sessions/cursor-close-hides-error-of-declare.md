# psycopg's close() hid the error of a failed DECLARE

Found by an independent tester (a model).

**Symptom.** The application saw `0A000` in place of the error of `DECLARE ... WITH HOLD`, even of a retryable one.

**Cause.** psycopg looks the cursor up in `pg_cursors`, which was unsupported.

**Fix.** Each request lists the named portals of its session. Beyond 16 KiB it omits them, and `pg_cursors` gives `54000`.

**Rejected.** A table that is always empty is a wrong answer.

**Cost.** Up to 16 KiB per request of a session with cursors.

**Test.** `TestTranscripts` in `internal/proxy`, with `testdata/cursors.txt` and `testdata/open_cursors.txt`.
