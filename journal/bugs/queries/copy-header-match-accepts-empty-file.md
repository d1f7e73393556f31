# COPY with HEADER MATCH accepted an empty file

Found by an independent tester (a model).

**Symptom.** A reload from a failed export of 0 bytes gave `COPY 0`, and its transaction committed an empty table.

**Cause.** The loop ended at the end of the input before it had checked the header.

**Fix.** That is 22P04, as in PostgreSQL.

**Also.** `spate check-schema` accepted an empty dump, as from a failed `pg_dump`. It now refuses one without a statement (`TestEmptyDumpIsRefused`).

**Cost.** None.

**Test.** `copy.sql` in `internal/sql/ddl/testdata`.
