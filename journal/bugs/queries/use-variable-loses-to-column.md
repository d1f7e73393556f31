# A column beat a variable under use_variable

Found by an independent tester (a model).

**Symptom.** `GROUP BY show_id` and `seats.*` took the table, and a name that two joined tables have gave 42702.

**Cause.** Those two constructs never asked for a variable, and other references looked up the column first.

**Fix.** `GROUP BY` binds an ordinary reference, a star asks for a row variable, and `use_variable` asks before the columns.

A name in `ON CONFLICT (name)` was at first left to mean the column. It now gives 42702 too, or 42P10 with `use_variable`, so that a routine works in both systems or in neither.

**Cost.** Without the directive, such a name gives 42702, as in PostgreSQL.

**Test.** `variable_names.sql` in `internal/sql/testdata`, and `TestGeneratedBindingsMatchPostgres`.
