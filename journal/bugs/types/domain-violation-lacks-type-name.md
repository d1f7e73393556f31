# A domain violation did not name its domain

Found by an independent tester (a model).

**Symptom.** `PG_DATATYPE_NAME` and `SCHEMA_NAME` were empty in a handler.

**Cause.** The error set only the constraint.

**Fix.** Violations of a check and of `NOT NULL` set both fields, which the client also gets.

**Cost.** None.

**Test.** `domain_results.sql` in `internal/sql/testdata`.
