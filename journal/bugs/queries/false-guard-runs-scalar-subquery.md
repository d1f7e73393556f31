# A condition without columns did not run before the scan

Found by two independent testers (models). `WHERE $1 IS NOT NULL AND id = (SELECT ...)` gave 21000 for a NULL parameter, and `WHERE require_access() AND id = 77` raised nothing if that key was absent.

**Cause.** Over plain tables the planner tested such conditions on each row, on the assumption that their order could not be seen. But a scan evaluates its bounds before its first row, and may have no row.

**Fix.** If any condition has a subquery or a routine, those without columns run first, as the reference says.

**Cost.** Such a guard runs also for an empty table, as in PostgreSQL.

**Test.** The last statements of `internal/sql/testdata/one_time_filters.sql`.
