# An exchange of keys sent a delete that the publication excluded

Found by an independent tester (a model), in an attempt at [exchanges of unique values](stream-without-deletes-misorders-unique-updates.md). A subscriber without the index lost the columns that only it had.
A Spate subscriber that published the table again passed the update on without the delete, which stopped the next consumer (relayed-key-exchange-stops-consumer).

**Cause.** A cycle was broken by a delete and an insert of one row. That turned a visible stop of some consumers into a silent loss for others.

**Fix.** The attempt is undone. For primary keys the log has the temporary ones, so a transaction whose rows exchange them is sent as each update of a key in its order, and then the net updates.

**Cost.** Such a transaction has several messages per row. An exchange of unique values stops a consumer with that index again, and so does one of primary keys whose values the key does not hold, such as `numeric` (`TestKnownBugStreamWithoutDeletesCannotExchangeNumericKeys`).

**Test.** `TestStreamWithoutDeletesReplacesNoRow`, `TestStreamWithoutDeletesFollowsRandomUpdatesOfKeys`, `TestSubscriptionPassesAKeyUpdateOnToAPublicationWithoutDeletes`.
