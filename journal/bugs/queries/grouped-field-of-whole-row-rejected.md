# A grouped column was rejected in the form (row).column

Found by the generated sessions that are compared with PostgreSQL 18. `SELECT (s).a FROM s GROUP BY a` gave `42803`. The same
sessions found two wrong SQLSTATEs: `42883` for a function in a missing schema, and `0A000` for a missing function with named
arguments.

**Cause.** The grouping check descended into every field of the row. The lookup of a function did not tell those cases apart.

**Fix.** The check follows only the selected field. The errors are `3F000` and `42883`.

**Test.** `internal/sql/testdata/rewrites.sql` and `search_path.sql`, with outcomes recorded from PostgreSQL.
