# A column beat a variable under use_variable

Found by an independent tester (a model).

**Symptom.** `GROUP BY show_id` and `seats.*` took the table, and a name that two joined tables have gave 42702.

**Cause.** Those two constructs never asked for a variable, and other references looked up the column first.

**Fix.** `GROUP BY` binds an ordinary reference, a star asks for a row variable, and `use_variable` asks before the columns.

**Undone.** Giving 42702 for `ON CONFLICT (name)` too, as PostgreSQL does. A tester showed that working upserts with `RETURNS TABLE (id ...)` then failed after the upgrade, and the column is the
only possible meaning. The reference states the difference (`sql.TestConflictTargetIgnoresVariable`).

**Cost.** Without the directive, such a name gives 42702, as in PostgreSQL.

**Test.** `variable_names.sql` in `internal/sql/testdata`, and `TestGeneratedBindingsMatchPostgres`.
