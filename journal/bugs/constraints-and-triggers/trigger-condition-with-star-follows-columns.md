# ROW(new.*) in a trigger condition followed the table's columns

Found by a developer (a model). `DROP COLUMN` succeeded where PostgreSQL gives 2BP01, and a change of a later column fired the trigger.

**Cause.** The star was expanded at each compilation.

**Fix.** `CREATE TRIGGER` expands it. Renaming a column that a trigger names was refused, which would then have included these, so conditions follow
renames. Triggers of earlier versions keep their star.

**Test.** `ddl/testdata/trigger_conditions.sql`.
