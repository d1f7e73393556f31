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
written. A load [holds](bug-add-column-commits-serialization-cycle.md) the tables that its triggers name, so `ADD COLUMN` waits for it.

`GRANT` and `COMMENT` fail a running statement only so that its restart sees them, so they exempt one that is streaming.

**Open.** `CREATE INDEX CONCURRENTLY` on such a table still fails the load (`sim.TestKnownBugConcurrentIndexAbortsCopyWhoseTriggerUsesTable`), whose rows would lack entries.
Making it wait as well would add two rounds, and hang a tool that runs one on a second connection before it commits the load.

**Test.** `sim.TestAdditiveSchemaChangeAbortsNoCopy`, which also reads through the new index; `sim.TestAdditiveSchemaChangeAbortsNoStreamedQueryOfWriter`;
`sim.TestAddColumnAbortsNoCopyWhoseTriggerUsesTable`; `sim.TestGrantAndCommentAbortNoCopyWhoseTriggerUsesTable`.
