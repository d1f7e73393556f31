# Renaming a function of ROWS FROM made a view read another column

Found by an independent tester (a model). The column that is named after the second function bound to an outer one.

**Cause.** The check after a rename compared calls and dependencies, but no columns.

**Fix.** The [comparison of bound definitions](../../decisions/comparing-definitions.md) refuses the change with 0A000, and names the definition.

**Cost.** PostgreSQL accepts the change. Here the definition must be dropped and created again.

**Test.** `ddl.TestChangeThatAltersMeaningIsRefusedByName`.
