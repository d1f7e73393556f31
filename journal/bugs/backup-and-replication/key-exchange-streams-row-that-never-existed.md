# An exchange of primary keys streamed a row that never existed

Found by an independent tester (a model), in an unreleased [attempt at such exchanges](exchange-sends-unpublished-delete.md). Under `publish = 'insert, update'`, a PostgreSQL subscriber stopped at `CHECK (start_hour < end_hour)`. 0.5.0 passed.

**Cause.** The stream replayed each update of a key with the old values of the other columns, because the log has no intermediate rows.

**Fix.** The replay is removed. Rows whose keys form a cycle are sent as in 0.5.0: the row at each key is updated to its final values. Other updates of keys stay updates of keys.

**Rejected.** Replaying only where updates in place would exchange unique values: it would still invent rows, for a consumer that has the check and lacks the index. Refusing the transaction: it worked in 0.5.0.

**Cost.** As in 0.5.0, a column that only the consumer has stays with the key. A unique value that follows its row becomes an [exchange of unique values](stream-without-deletes-misorders-unique-updates.md), which the replay had avoided for some types of keys.
The random test had relied on that, so it now omits the transactions for which a model finds no valid order, and makes arbitrary exchanges in a table without a unique column.

**Test.** `TestStreamWithoutDeletesHasAKeyUpdateAsAnUpdate`, `TestStreamWithoutDeletesFollowsRandomUpdatesOfKeys`.
