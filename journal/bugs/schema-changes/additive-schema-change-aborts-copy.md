# Additive schema changes aborted a running COPY

Found by an independent tester (a model). `COMMENT`, `GRANT`, `ADD COLUMN` and `CREATE INDEX CONCURRENTLY` gave `40001` to
`COPY` in both directions.

**Cause.** Only completed statements were exempt, and validation counted changes that committed after the snapshot of a
reader.

**Fix.** A transaction validates against the list of changes since it began, up to the timestamp in question. `COPY FROM`
counts as a writer from its start, so a concurrent build waits for it, and it completes its declarations after each read of
its input.

**Rejected.** Exempting every running writer loses index entries, and an `UPDATE` would drop the values of the new column.

A query that changes no rows itself completes its declarations whenever it sends rows, which covers an export in a transaction that has
written. A load [holds](add-column-commits-serialization-cycle.md) the tables that its triggers name, so `ADD COLUMN` waits for it.

`GRANT` and `COMMENT` fail a running statement only so that its restart sees them, so they exempt one that is streaming.

`CREATE INDEX CONCURRENTLY` on such a table still failed the load, whose rows would have lacked entries. So did `ADD COLUMN` on a table that the load
reached through a default, a check, a second trigger or a foreign key of a trigger's table. The load now holds all those tables, and the
build waits for it before it publishes the index. That wait was first rejected for a tool that builds on a second connection before it commits the load,
but the build already waited for a load whose trigger had run. Marking the index valid exempts a streaming statement, which maintains it already.

**Cost.** Two more rounds to every node for each concurrent build. Both changes wait for a load whose routines only name the table.

**Later fix.** A table that only a domain or a referential action reached was not held. The search now follows domains, and the referencing tables if a text has `DELETE` or `UPDATE`
(`sim.TestLoadHoldsTablesThatItReachesIndirectly`).

**Open.** A table that only dynamic SQL reaches is not held (`sim.TestKnownBugConcurrentIndexAbortsCopyWhoseDynamicSQLUsesTable`). Holding every table for such a load [was undone](../locks/dynamic-load-blocks-unrelated-tables.md).
Loads that last over 2 s and [always overlap](add-column-commits-serialization-cycle.md) are not awaited.

**Test.** `sim.TestAdditiveSchemaChangeAbortsNoCopy`, which also reads through the new index; `sim.TestAdditiveSchemaChangeAbortsNoStreamedQueryOfWriter`;
`sim.TestAddColumnAbortsNoCopyWhoseTriggerUsesTable`; `sim.TestGrantAndCommentAbortNoCopyWhoseTriggerUsesTable`;
`sim/load_schema_change_test.go`.
