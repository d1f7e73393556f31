# MERGE gave 21000 for a row that a trigger had kept unchanged

Found by an independent tester (a model), and by the generated sessions that are compared with PostgreSQL 18. A `BEFORE` trigger returned NULL for the first match,
and the second match failed.

**Cause.** `MERGE` recorded a row as changed before its triggers ran.

**Fix.** It records the row after the change, with the code of `UPDATE ... FROM`.

**Test.** `internal/sql/testdata/change_order.sql`, with outcomes recorded from PostgreSQL.
