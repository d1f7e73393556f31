# A NULL row passed as a record argument had no fields

Found by an independent tester (a model).

**Symptom.** A trigger that called `helper(OLD, NEW)` failed every `INSERT` and `DELETE` with 55000. A `record` argument also lost its named type at a
later `SELECT INTO` (record-parameter-takes-shape-of-later-row).

**Cause.** A `record` argument took its fields only from its value.

**Fix.** As in PostgreSQL, the routine is compiled for the named row types of each call.

**Cost.** One compiled body for each combination of row types.

**Test.** `variable_names.sql` in `internal/sql/testdata`.
