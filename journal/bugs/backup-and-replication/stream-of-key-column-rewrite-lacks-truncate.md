# A conversion of a key column was streamed as deletes and inserts

Found by an independent tester (a model). A subscriber that had made the change first stopped with `insert_exists`.

**Cause.** Only the IDs of the key columns were compared.

**Fix.** If a key column got another kind of type, or had a `USING` that is more than a cast, and the transaction has an old key together with a new one, the stream has `TRUNCATE` and all rows. `int` to `bigint` still sends nothing, also with a `DELETE` in its transaction.

**Test.** `TestStreamFollowsAMigrationThatAlsoWrites`.
