# A routine wrote an added column into another table

Found by an independent tester (a model). After `ADD COLUMN`, `INSERT INTO archive SELECT (s).* FROM shows s` in a `BEGIN ATOMIC` body
stored the new column in the next one of `archive`.

**Cause.** A body that returns the rows of the table got no projection at all, and none covers the row of a function, of an argument or of `RETURNING`.

**Fix.** `ADD COLUMN` writes out those stars in the stored body. Only those that can supply the result still gain the column.

**Cost.** After that, `RENAME COLUMN` gives 0A000 if the body had `* FROM function()`. A body whose table an earlier version has extended
keeps its stars; create it again.

**Test.** `internal/sql/testdata/added_column_stars.sql`, with outcomes recorded from PostgreSQL.

**[Later fix](../../decisions/old-definitions.md).** The upgrade refuses an old body whose table may have gained a column.
