# A new publication sent half of an open key update

Found by an independent tester (a model). A transaction updated a primary key, and committed after `CREATE PUBLICATION` and the consumer's copy. Under `publish = 'insert, update'` the consumer kept the row under both keys,
and under `'update, delete'` it lost the row. Neither side reported an error.

**Cause.** A key update has [a record](stream-without-deletes-duplicates-row-with-new-key.md) only if a publication needs one. The writer depended on the publications that existed, but not on the absence of others.

**The same mistake elsewhere.** An update that changes no value is written only if a publication has `update`. An open transaction decided that with its old catalog, also for a statement that began after `CREATE PUBLICATION` or `ALTER PUBLICATION` had committed.
The other records for streams are written by schema changes, which exclude a change of a publication. No write depends on slots, and a change of the replica identity fails the table's open writers.

**Fix.** A key update without a record depends on an object without data, one per table. `CREATE PUBLICATION` and `ALTER PUBLICATION` write it for each table that comes to need records. This replaces the dependency on all publications,
so a key update that has its record, or is in another table, no longer fails. A similar dependency for an omitted update [was undone](unrelated-publication-fails-equal-update.md), so [that case is open](streaming-statement-omits-equal-update.md).

**Rejected, without a prototype.** Recording every key update fails no writer, but adds two writes per row in clusters without a publication, so a large update that fits today might not. Replacing the table's definition fails all its writers.
Letting a new slot wait for open transactions, as PostgreSQL does, does not help a consumer whose slot exists.

**Cost.** A transaction that has updated a table's primary key gets 40001 if it is open when the first publication without `insert` or `delete` includes that table. So can a subscription's, which is applied again.
Beside 150 pairs of `CREATE PUBLICATION` and `DROP PUBLICATION`, 12 clients had no error in 6,840 transactions, which included updates without a change and single-statement key updates.

**Test.** `TestNewPublicationFailsOnlyKeyUpdatesWithoutARecord`, `TestOpenTransactionRecordsKeyUpdateAfterANewPublication`.
