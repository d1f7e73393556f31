# Changes before DROP COLUMN matched no row of a consumer

Found by an independent tester (a model). A migration deleted and updated rows of a table without a key, and dropped two columns. PostgreSQL skipped every change.

**Cause.** The old rows had the final columns. So did those before `ADD COLUMN` with a default, and a unique index that the transaction dropped no longer ordered its updates.

**Fix.** The schema change records that it follows a write, and the stream then sends `TRUNCATE` and all rows if it has an update or delete. If `publish` does not allow that, the statement gives 0A000.
The unique indexes from before the transaction count too.

Deletes with the old columns would match only a consumer that has not yet made the change. Comparing the two catalogs, without a record, would also truncate for the ordinary `ADD COLUMN` and backfill.

**Cost.** Such a transaction sends the whole table.

**Test.** `TestStreamFollowsAMigrationThatAlsoWrites`.
