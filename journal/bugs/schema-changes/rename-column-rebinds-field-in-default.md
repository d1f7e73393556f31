# RENAME COLUMN rebound a field in another table's default

Found by an independent tester (a model). `DEFAULT (get_settings()).fee` failed after the rename, and later read another column.

**Cause.** Only views and bodies were examined.

**Fix.** The rename rewrites the field in every scalar definition. The [comparison of bound definitions](../../decisions/comparing-definitions.md) refuses a drop of that column.

**Cost.** None.

**Test.** `ddl.TestChangeThatKeepsMeaningIsAccepted` and `ddl.TestChangeThatAltersMeaningIsRefusedByName`.
