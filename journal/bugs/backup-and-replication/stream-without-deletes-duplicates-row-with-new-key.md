# A publication without deletes duplicated a row whose key changed

Found by an independent tester (a model). Under `publish = 'insert, update'`, the consumer kept the row under both keys.

**Cause.** The log has a delete and an insert, and nothing that relates them. Each was filtered by itself.

**Failed attempt.** The update gave 0A000 while a publication would send only a part of it. But changing a natural key, such as a seat, is ordinary, and so is a warehouse without deletes, so a new publication broke the application.
A tester passed that check through a subscription, which deletes and inserts (relayed-key-update-duplicates-row), and by committing after a concurrent `ALTER PUBLICATION`
(concurrent-publication-change-duplicates-row-with-new-key).

**Fix.** Under such a publication, the update also deletes two keys of a system index that has no rows: the old and the new key, each with a rising ID. They travel, spill and roll back like any write, and compaction drops them.
The stream composes them into each row's first and last key, and sends one update, after that of the row whose key it takes. A subscription records its updates too, and a key update depends on the publications.
In the reverse case, a delete and an insert of one key looked like an update, which `'insert, delete'` omits. The logged write has the columns of an insert, so the stream now sends both.

**Rejected.** Marking the two halves without relating them: after an update and a delete, the warehouse would lose the row that it is meant to keep.

**Cost.** Two more writes per key update under such a publication. The stream holds a transaction's updated keys in memory. A transaction that both updates keys and rewrites the table still gives 0A000.

**Test.** `TestStreamWithoutDeletesHasAKeyUpdateAsAnUpdate`, `TestStreamWithoutDeletesFollowsRandomUpdatesOfKeys`, `TestSubscriptionPassesAKeyUpdateOnToAPublicationWithoutDeletes`, `TestStreamWithoutUpdatesHasAReplacedRow`,
`TestKeyUpdateFailsAfterAConcurrentPublicationChange`.
