# After DROP DOMAIN, a query through an index returned a deleted row

Found by an independent tester (a model). A routine in an index caught the violation of a domain. After `ALTER DOMAIN ... ADD CHECK`, a
`DELETE`, and then a drop or a rename of the domain, queries returned the deleted row.

**Cause.** A write removes the entry that it computes from the old row, so a change of a routine's results leaves stale entries.
[The earlier fix](index-on-domain-blocks-delete.md) avoided such an index only while the current catalog had a path from the routine to a domain, but
the entries outlive that path. `CREATE OR REPLACE FUNCTION` leaves them too. Two writes also trusted them: `ON DELETE CASCADE` deleted a row that had
moved to another parent, and `ON CONFLICT DO UPDATE` changed a row with another key.

**Fix.** No entry of an index that calls a user-defined routine is trusted.

- A scan fetches each row, and tests all the query's conditions on it.
- A scan or a foreign key [accepts one entry per row](../resource-limits/safe-cast-index-exceeds-statement-memory.md).
- If the routine has an exception handler, the index provides an order only by plain columns.
- `ON CONFLICT` gives 23505 if the row that it finds has another key.

**Rejected.** Accepting only the entries that have the key of their row: a query on the leading column would lose the rows whose results have changed. A rebuild at
the schema change: the routine can fail after `DROP DOMAIN`, and entries that earlier versions left would stay.

**Cost.** One fetch per row and one call per condition on such an index. With a handler, also a sort for `ORDER BY` an expression.

**Test.** `ddl/testdata/stale_index_entries.sql`, with outcomes recorded from PostgreSQL; `ddl.TestOtherSessionReadsNoDeletedRowAfterDomainChanges` and
`ddl.TestUpsertChangesNoRowThroughStaleEntry`.

**Not repaired.** A row keeps the key of its last write. So after a routine's results have changed, a query on them can miss that row, or return it in its
former order, as in PostgreSQL.
