# has_column_privilege ignored its column

Found by an independent tester (a model). It returned true for a column that does not exist.

**Cause.** Privileges belong to whole tables, so the function never read that argument.

**Fix.** For a user's table or view, an unknown name or number gives NULL. System tables are not checked, because they lack some of
PostgreSQL's columns. A privilege that no column can have, such as `DELETE`, gives 22023 (`ddl/testdata/view_lock_privileges.sql`).

**Cost.** PostgreSQL gives 42703 for an unknown name; [that broke catalog queries](column-privilege-fails-on-dropped-column.md).

**Test.** `ddl/testdata/lock_and_column_privileges.sql`.
