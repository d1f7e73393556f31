# ALTER TABLE validated a half-converted table

Found by an independent tester (a model).

**Symptom.** Two related type changes gave 23514 or 42804.

**Cause.** Each command rewrote and validated the table by itself.

**Fix.** All type changes of a statement share one rewrite, which reads the original columns, and one validation.

**Cost.** None.

**Test.** `ddl/testdata/stored_definitions.sql`, recorded from PostgreSQL.
