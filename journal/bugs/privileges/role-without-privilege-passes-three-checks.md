# An ordinary role passed three checks that PostgreSQL makes

Found by an independent tester (a model). It gave a publication to a role without `CREATE` on the database, set `log_min_duration_statement`, and logged in with `replication=database`.
None gave access to data.

**Cause.** The change of owner tested the current role, as for a schema. No parameter is limited to superusers, and the login tests no attribute.

**Fix.** The new owner of a publication needs `CREATE`. The other two stay, and the reference lists them: applications may set that threshold to find their own
slow requests, and each replication command checks the attribute itself.

**Cost.** None.

**Test.** `ddl/testdata/information_schema_privileges.sql`, recorded from PostgreSQL.
