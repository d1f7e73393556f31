# A consumer without the primary key missed the changes before DROP COLUMN

Found by an independent tester (a model), with `REPLICA IDENTITY FULL` on a table with a primary key.

**Cause.** The old rows lacked the dropped column, and only a table without a key was handled.

**Fix.** Every table with a full identity is sent with [its definition at the write](stream-sends-write-after-rename-under-old-name.md).

**Test.** `TestStreamFollowsAMigrationThatAlsoWrites`.

**Open.** If the transaction writes the table again after `DROP COLUMN`, all its changes have the final columns. PostgreSQL's stream then loses the later changes on such a consumer, and Spate's the earlier ones too.
`TRUNCATE` and all rows would stop the ordinary consumer, which has the key and foreign keys to it, and 0A000 would refuse ordinary migrations. `TestKnownBugOldRowLacksAColumnThatIsDroppedBetweenWrites` shows it.
