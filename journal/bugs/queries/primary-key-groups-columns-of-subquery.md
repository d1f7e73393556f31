# GROUP BY the primary key of a subquery or view admitted its other columns

Found by a comparison with PostgreSQL 18, which gives `42803`.

**Cause.** The check ran after the tables of simple subqueries had been merged into the query.

**Fix.** A table's key counts only in the query that names the table. Stored text is exempt, so that existing views keep working.

**Cost.** Such queries must list the columns in `GROUP BY`. So must such a view before its dump can be restored.

**Test.** `internal/sql/testdata/grouping_keys.sql`, with outcomes recorded from PostgreSQL, and `TestOldViewGroupsByKeyOfSubquery`.
