# The stream omitted updates that changed no stored value

Found by an independent tester (a model). A backfill set an added column to its default, and the consumer kept NULL.

**Cause.** Such an update wrote nothing, but the consumer's row need not equal the publisher's.

**Fix.** If a publication has the table's updates, it writes one assigned column. Doing so only after a schema change of the same transaction would miss a migration in two transactions, and `SET x = x`, which repairs a consumer.

**Cost.** On a published table, such an update is logged, and conflicts like any other.

**Test.** `TestStreamFollowsAMigrationThatAlsoWrites`.
