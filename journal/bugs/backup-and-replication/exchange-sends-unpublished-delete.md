# An exchange of keys sent a delete that the publication excluded

Found by an independent tester (a model), in an attempt at [exchanges of unique values](stream-without-deletes-misorders-unique-updates.md). A subscriber without the index lost the columns that only it had.
A Spate subscriber that published the table again passed the update on without the delete, which stopped the next consumer (relayed-key-exchange-stops-consumer).

**Cause.** A cycle was broken by a delete and an insert of one row. That turned a visible stop of some consumers into a silent loss for others.

**Fix.** The attempt is undone. An exchange of primary keys is sent as updates in place, after a replay of its temporary keys [had failed too](key-exchange-streams-row-that-never-existed.md).

**Cost.** An exchange of unique values stops a consumer with that index again.

**Test.** `TestStreamWithoutDeletesReplacesNoRow`, `TestStreamWithoutDeletesFollowsRandomUpdatesOfKeys`, `TestSubscriptionPassesAKeyUpdateOnToAPublicationWithoutDeletes`.
