# A writer conflicts with a row of a system table that its filter rejects

Reported without a script, and reproduced by a developer (a model). A writer has read `pg_tables WHERE schemaname = ANY (current_schemas(false))`, and gets 40001 after `CREATE TABLE` in a schema outside its path. So it does with `current_schema()`, `IN (SELECT unnest(...))`
or `to_jsonb` in the filter, but not with `schemaname = 'public'`. 0.5.0 does the same; PostgreSQL commits.

**Cause.** A commit [repeats the read](list-of-columns-lacks-added-column.md) in the later catalog, and compares the rows that no filter rejects. `newSystemScan` keeps only immutable filters without a subquery, so any other one rejects nothing.

**Failed attempt.** Keeping stable filters too. The repeated read has neither the session's settings nor their values at the time of the read. With `current_setting` or a conversion in the session's time zone, the filter rejected a new row
that the original read would have returned, and the writer committed. `current_schemas` panicked there, and the subquery still conflicted. Only `to_jsonb` gained.

**Open.** A fix must keep the value of every stable call and subquery with the read. The error is safe to retry.

**Test.** `sim.TestKnownBugStableFilterOfSystemTableConflictsWithRejectedRow`.
