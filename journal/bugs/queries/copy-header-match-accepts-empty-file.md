# COPY with HEADER MATCH accepted an empty file

Found by an independent tester (a model).

**Symptom.** A reload from a failed export of 0 bytes gave `COPY 0`, and its transaction committed an empty table.

**Cause.** The loop ended at the end of the input before it had checked the header.

**Fix.** That is 22P04, as in PostgreSQL.

**Open.** `spate check-schema` accepts an empty dump too. No fix was tried. `TestKnownBugEmptyDumpIsAccepted` shows it.

**Cost.** None.

**Test.** `copy.sql` in `internal/sql/ddl/testdata`.
