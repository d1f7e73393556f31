# A consumer without the primary key missed the changes before DROP COLUMN

Found by an independent tester (a model), with `REPLICA IDENTITY FULL` on a table with a primary key.

**Cause.** The old rows lacked the dropped column, and only a table without a key was handled.

**Fix.** Every table with a full identity is sent with [its definition at the write](stream-sends-write-after-rename-under-old-name.md).

If the transaction writes the table again, its updates and deletes have the final columns and then the dropped ones, with their old values. So the consumer drops the column afterwards, as with PostgreSQL.
Inserts have the final columns. If a new column has the name of a dropped one, only a consumer that has migrated first can store it, so all changes have the final columns.

**Rejected.** `TRUNCATE` and all rows would stop the ordinary consumer, which has the key and foreign keys to it, and 0A000 would refuse ordinary migrations.

**Cost.** Those old rows are decoded twice.

**Tests.** `TestStreamFollowsAMigrationThatAlsoWrites`, `TestOldRowHasAColumnThatIsDroppedBetweenWrites`.
