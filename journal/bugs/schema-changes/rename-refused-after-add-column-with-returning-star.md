# RENAME COLUMN gives 0A000 after ADD COLUMN, under a body with RETURNING *

Found by an independent tester (a model). With a `BEGIN ATOMIC` routine that has `DELETE ... RETURNING *` in a `WITH` clause, `ADD COLUMN`
and then `RENAME COLUMN` give `0A000`. PostgreSQL and dab598b accept it. Dropping the routine first avoids it.

**Cause.** `expandInputStars` writes the column names into `RETURNING`, and a rename does not rewrite them.

**Fix.** A rename [rewrites each reference](rename-column-binds-parameter-deletes-all-rows.md) to that column of the target, and keeps its output name. The expansion stays, because without it the routine
[writes the added column into another table](row-star-in-routine-writes-added-column.md).

**Test.** `ddl/testdata/renamed_returning_columns.sql`, with outcomes recorded from PostgreSQL.

**Undone.** Keeping the name of a column that the body reads from a function in `FROM`, through an alias list. Such a list must name all earlier columns, and each became a dependency, so
`DROP COLUMN ... CASCADE` of an unused column dropped the routine, as an independent tester (a model) showed. It also matched references by name, so a column of another table triggered it.
Matching by resolution would have left the first fault. `ddl/testdata/renamed_assigned_columns.sql` has the tester's case.

**Second fix.** The rename of a column that the body reads from a function in `FROM` gave 0A000 too. The binder now reports the references that resolve to such a column, directly or through a join, and the
rename rewrites them like those to a target. No alias list is needed, so no dependency is added. A `*` over the function is expanded first if the body mentions the old name.
`ddl/testdata/renamed_function_columns.sql` has outcomes recorded from PostgreSQL. Two cases of `ddl.TestColumnChangeThatRebindsReferenceIsRefused` moved there, because they now succeed;
that test has two others that must still be refused.
