# SET search_path FROM CURRENT dropped pg_temp

Found by an independent tester (a model). A caller's temporary table replaced the table of a `SECURITY DEFINER`
function.

**Cause.** The clause stored the resolved path, without `pg_temp`, `$user` and schemas that did not exist yet.

**Fix.** It stores the setting.

**Cost.** Routines that were stored before need their clause set again.

**Test.** `internal/sql/testdata/search_path.sql`, with outcomes recorded from PostgreSQL.
