# A query saw the system-table rows that its own loop or routines created

Found by an independent tester (a model). A subquery over `pg_class` counted the tables that the body of its loop had created.

**Cause.** Each scan of a system table used the transaction's latest catalog, while tables are read at the query's savepoint.

**Fix.** It uses the catalog of that savepoint. Functions such as `to_regclass` keep the latest, as in PostgreSQL.

**Cost.** Such a scan, after a schema change, depends on the whole catalog.

**Test.** The last statements of `internal/sql/testdata/routine_fetches.sql`.
