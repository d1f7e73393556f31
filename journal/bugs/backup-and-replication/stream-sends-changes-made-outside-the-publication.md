# The stream applied the final publications to all writes of a transaction

Found by an independent tester (a model). `ALTER PUBLICATION ... DROP TABLE`, a purge and `ADD TABLE` in one transaction also purged the archive. In the other order, an update was lost.

**Cause.** The log has no order of statements, and the stream used the catalog at the commit.

**Fix.** A schema change that follows a write records the table's definition and operations by publication in the catalog's `Allocations`, which a rollback to a savepoint undoes too. The stream uses that record for its transaction, also for a dropped table.
A further write under other operations gives 0A000.

Refusing the schema change needs no record, but would refuse the purge itself, and a restore in one transaction. The record cannot be in the publication, which the transaction may drop.

**Cost.** With a publication, each schema change checks every table of its database.

**Test.** `TestStreamHasEachWriteAsItsTableWasPublishedThen`.
