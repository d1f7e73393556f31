# A writer conflicts with a row of a system table that its join rejects

Found by an independent tester (a model). A writer has read `pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public'`, and gets 40001 after `CREATE TABLE` in another schema. With `relnamespace = 'public'::regnamespace` it commits, as both do in PostgreSQL.

**Cause.** By reading: `newSystemScan` keeps only the conditions on its own table, so the scan of `pg_class` has no filter. [Stable filters](stable-filter-of-system-table-conflicts.md) are lost in the same place.

**Open.** No fix was tried: the commit would have to repeat the join, not each scan. The error is safe to retry.

**Test.** `sim.TestKnownBugStableFilterOfSystemTableConflictsWithRejectedRow`.
