# RENAME COLUMN was refused if a BEGIN ATOMIC routine wrote the column

Found by an independent tester (a model). With the column in a column list, a `SET` clause or a conflict target of such a body, the rename gave 0A000.

**Cause.** A rename rewrote the references that read a column, and not the names that assign it. The comparison of meanings then refused it.

**Fix.** It rewrites those names in each data change whose target is the relation.

**Cost.** None.

**Test.** `ddl/testdata/renamed_assigned_columns.sql`, recorded from PostgreSQL, and `ddl.TestRandomChangesUnderDefinitions`.
