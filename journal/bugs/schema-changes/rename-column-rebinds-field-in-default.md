# RENAME COLUMN rebound a field in another table's default

Found by an independent tester (a model). `DEFAULT (get_settings()).fee` failed after the rename, and later read another column.

**Cause.** Only views and bodies were examined.

**Fix.** The [comparison of bound definitions](../../decisions/comparing-definitions.md) refuses the change with 0A000, and names the definition.

**Cost.** PostgreSQL accepts the change. Here the definition must be dropped and created again.

**Test.** `ddl.TestChangeThatAltersMeaningIsRefusedByName`.
