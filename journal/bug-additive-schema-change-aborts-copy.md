# Additive schema changes aborted a running COPY

Found by an independent tester (a model). `COMMENT`, `GRANT`, `ADD COLUMN` and `CREATE INDEX CONCURRENTLY` gave `40001` to
`COPY` in both directions.

**Cause.** Only completed statements were exempt, and validation counted changes that committed after the snapshot of a
reader.

**Fix.** A transaction validates against the list of changes since it began, up to the timestamp in question. `COPY FROM`
counts as a writer from its start, so a concurrent build waits for it, and it completes its declarations after each read of
its input.

**Rejected.** Exempting every running writer loses index entries, and an `UPDATE` would drop the values of the new column.

**Cost.** None. `40001` remains possible where a trigger of the load uses the changed table, and for an export in a
transaction that has written.

**Test.** `sim.TestAdditiveSchemaChangeAbortsNoCopy`, which also reads through the new index.
