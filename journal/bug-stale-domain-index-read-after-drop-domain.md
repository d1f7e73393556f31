# After DROP DOMAIN, a query through an index returned a deleted row

Partly open. Found by an independent tester (a model). A routine in an index caught the violation of a domain. After `ALTER DOMAIN ... ADD CHECK`, a
`DELETE`, and then a drop or a rename of the domain, queries returned the deleted row.

**Cause.** A write removes the entry that it computes from the old row, so a change of a routine's results leaves stale entries.
[The earlier fix](bug-index-on-domain-blocks-delete.md) avoided such an index only while the current catalog had a path from the routine to a domain, but
the entries outlive that path. `CREATE OR REPLACE FUNCTION` leaves them too. Two writes also trusted them: `ON DELETE CASCADE` deleted a row that had
moved to another parent, and `ON CONFLICT DO UPDATE` changed a row with another key.

**Fix.** No entry of an index that calls a user-defined routine is trusted.

- A scan fetches each row, and tests all the query's conditions on it.
- If the routine has an exception handler, the scan also removes duplicate rows, and provides no order.
- Foreign keys do not use the index. `ON CONFLICT` gives 23505 if the row that it finds has another key.

**Rejected.** Comparing each entry with the key of its row: a query on the leading column would lose the rows whose results have changed. A rebuild at
the schema change: the routine can fail after `DROP DOMAIN`, and entries that earlier versions left would stay.

**Cost.** One fetch per row and one call per condition on such an index. With a handler, also a sort for `ORDER BY`, and memory for the primary keys of the
result. A foreign key that has no other index scans its table.

**Test.** `ddl/testdata/stale_index_entries.sql`, with outcomes recorded from PostgreSQL; `ddl.TestOtherSessionReadsNoDeletedRowAfterDomainChanges` and
`ddl.TestUpsertChangesNoRowThroughStaleEntry`.

**Open.** If a routine is replaced by one with other results and no handler, a row that is updated afterwards can be returned twice, or out of order
(`sql.TestKnownBugIndexOnReplacedRoutineReturnsUpdatedRowTwice`). Removing duplicates from every scan of an index on a routine would give 54000 for large
results that need no memory now. PostgreSQL also needs a new index after such a replacement, but only misses rows.
