# Changes before DROP COLUMN matched no row of a consumer

Found by an independent tester (a model). A migration deleted and updated rows of a table without a key, and dropped two columns. PostgreSQL skipped every change.

**Cause.** The old rows had the final columns. So did those before `ADD COLUMN` with a default, and a unique index that the transaction dropped no longer ordered its updates.

**Fix.** The schema change records the definition at the write, and the stream uses that. If the transaction writes again, a table without a key is sent as `TRUNCATE` and all rows, or that write gives 0A000.
The unique indexes from before the transaction count too. An added column needs the same default on the consumer.

The first fix always sent `TRUNCATE`, also for `ADD COLUMN`, which [stopped subscribers with foreign keys](stream-sends-write-after-rename-under-old-name.md).

**Cost.** As behind PostgreSQL, a consumer must drop the column after the publisher.

**Test.** `TestStreamFollowsAMigrationThatAlsoWrites`.
