# set_config('search_path') was ignored below a SET clause

Found by an independent tester (a model). A `SECURITY DEFINER` function that selects its own path read the temporary
table of a caller whose function has `SET search_path`.

**Cause.** `set_config` changed the session's setting, which the path of a running routine overrides.

**Fix.** It changes that path. As in PostgreSQL, a local change ends with the routine that has the clause, any other
outlasts it, and an exception handler undoes both.

**Cost.** None.

**Test.** `internal/sql/testdata/search_path.sql`, with outcomes recorded from PostgreSQL.
