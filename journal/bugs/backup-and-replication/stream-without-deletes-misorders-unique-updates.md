# A publication without deletes sent updates in an order that violated a unique index

Found by an independent tester (a model). One row released a value and another with a lower key took it. The subscriber stopped with `update_exists`.

**Cause.** The only remedy was a delete and an insert, which such a publication cannot send.

**Fix.** The stream keeps the entries of unique indexes. An entry that names one row before the transaction and another after it orders the two, and the rows are sorted topologically.
Hashes of the key columns do not suffice: under a predicate, as in the first case, both rows have the same one, and the stream cannot evaluate an expression.

**Cost.** Every stream applies the writes to unique indexes too.

**Test.** `TestStreamWithoutDeletesOrdersTheUpdatesOfUniqueKeys`.

**Second fix.** Rows that exchange their values have no valid order, and the log lacks the temporary value. If the publication has inserts, one row of each cycle is now deleted first and inserted last, as under the default publication.
The consumer ends with the rows that PostgreSQL would give it. A rewrite, or an index that the transaction creates, has no old entries, so the hashes of the default publication select the rows there
(`TestStreamWithoutDeletesReplacesARowThatNoOrderOfUpdatesCanSend`). Such a consumer can therefore get a delete, always followed by the insert of that row.

**Rejected.** Refusing the statement would fail an application's ordinary exchange, also where no consumer has the index. An invented temporary value, such as NULL, would show every consumer a row that never existed, and can violate its checks.

**Open.** With `update` but without `insert`, a consumer may lack the row, and the insert would silently add it. So those cases still stop it with an error. Nothing is skipped, and it continues once its index is dropped.
`TestKnownBugStreamWithoutInsertsCannotExchangeUniqueValues` shows it.
