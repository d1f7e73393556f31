# A publication without deletes duplicated a row whose key changed

Found by an independent tester (a model). Under `publish = 'insert, update'`, the consumer kept the row under both keys.

**Cause.** The log has a delete and an insert, and nothing that relates them. Each was filtered by itself.

**Fix.** The update gives 0A000 while a publication would send only a part of it. Logging the relation would need the order of all key changes of a transaction.
In the reverse case, a delete and an insert of one key looked like an update, which `'insert, delete'` omits. The logged write has the columns of an insert, so the stream now sends both.
A tester of this fix passed the check through a subscription, which deletes and inserts (relayed-key-update-duplicates-row), and by committing after a concurrent `ALTER PUBLICATION`
(concurrent-publication-change-duplicates-row-with-new-key). A subscription makes the check too, and a key update depends on the publications.

**Cost.** Such a table's keys cannot be updated.

**Test.** `TestStreamFollowsAMigrationThatAlsoWrites`, `TestStreamWithoutUpdatesHasAReplacedRow`, `TestKeyUpdateFailsAfterAConcurrentPublicationChange`, `TestCopyFollowsSchemaChangesOfThePublisher`.
