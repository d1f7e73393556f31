# The position of pg_catalog in search_path was ignored

Found by an independent tester (a model). With `search_path = frozen, pg_catalog`, the built-in `now()` ran in place of
`frozen.now()`.

**Cause.** Built-in functions, types and system tables were always looked up first.

**Fix.** An object in a schema that the path lists before `pg_catalog` hides them. A temporary one never does.

**Cost.** None.

**Test.** `internal/sql/testdata/search_path.sql`, with outcomes recorded from PostgreSQL.
