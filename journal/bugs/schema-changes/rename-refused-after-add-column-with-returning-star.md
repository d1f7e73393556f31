# RENAME COLUMN gives 0A000 after ADD COLUMN, under a body with RETURNING *

Found by an independent tester (a model). With a `BEGIN ATOMIC` routine that has `DELETE ... RETURNING *` in a `WITH` clause, `ADD COLUMN`
and then `RENAME COLUMN` give `0A000`. PostgreSQL and dab598b accept it. Dropping the routine first avoids it.

**Cause.** `expandInputStars` writes the column names into `RETURNING`, and a rename does not rewrite them.

**Fix.** A rename [rewrites each reference](rename-column-binds-parameter-deletes-all-rows.md) to that column of the target, and keeps its output name. The expansion stays, because without it the routine
[writes the added column into another table](row-star-in-routine-writes-added-column.md).

**Test.** `ddl/testdata/renamed_returning_columns.sql`, with outcomes recorded from PostgreSQL.

**Later fix.** A column that the body reads from a function in `FROM` keeps its name through an alias list (`ddl/testdata/renamed_assigned_columns.sql`).
