# An upsert routine of 0.5.0 gave 42702 after the upgrade

Found by an independent tester (a model). A PL/pgSQL routine had a parameter, or a column of `RETURNS TABLE`, with the name of a column in `ON CONFLICT (id)`. It had worked, and every call failed after the upgrade.

**Cause.** 93161265 [looked for variables in the conflict target](../queries/use-variable-loses-to-column.md), as PostgreSQL does. It exempted only routines under an index or a generated column.

**Fix.** cccaaada undid that. The name means the column.

**Cost.** Spate accepts routines for which PostgreSQL gives 42702 or 42P10. The reference states that.

**Test.** `sql.TestConflictTargetIgnoresVariable`.
