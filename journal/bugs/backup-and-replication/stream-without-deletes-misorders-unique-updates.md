# A publication without deletes sent updates in an order that violated a unique index

Found by an independent tester (a model). One row released a value and another with a lower key took it. The subscriber stopped with `update_exists`.

**Cause.** The only remedy was a delete and an insert, which such a publication cannot send.

**Fix.** The stream keeps the entries of unique indexes. An entry that names one row before the transaction and another after it orders the two, and the rows are sorted topologically.
Hashes of the key columns do not suffice: under a predicate, as in the first case, both rows have the same one, and the stream cannot evaluate an expression.

**Cost.** Every stream applies the writes to unique indexes too.

**Test.** `TestStreamWithoutDeletesOrdersTheUpdatesOfUniqueKeys`.

**Failed attempt.** One row of each cycle was deleted first and inserted last, if the publication had inserts. [That was undone](exchange-sends-unpublished-delete.md), because it lost data on consumers.

**Open.** Rows that exchange their values have no valid order, and the log lacks the temporary value. A rewrite, or an index that the transaction creates, has no old entries. Both stop the subscriber with an error.
Nothing is skipped, and the subscriber continues once its index is dropped. Refusing the statement would fail an application's ordinary exchange, also where no consumer has the index.
An invented temporary value, such as NULL, would show every consumer a row that never existed, and can violate its checks. Logging the intermediate rows would need values that only the log keeps, and a cost for every update of a unique column.
`TestKnownBugStreamWithoutDeletesCannotExchangeUniqueValues` shows the first.
