# A commit repeated its reads of system tables under the join lock

Found by an independent tester (a model), as a regression of [the fix for roles in migrations](role-changes-after-schema-changes-deadlock.md).

**Symptom.** A migration had read `information_schema` before each of 300 steps, and another database created a role. Its commit took 15 s, and so did `spate scale` and the schema changes of every database.

**Cause.** The commit took the join lock first, so that no change could commit after the check. The check lists a whole system table for each of up to 1,024 reads.

**Fix.** That order is undone: the check precedes the gates and the lock, and the commit's validation refuses any later change of what was read. Releasing the lock to check again was rejected, because a transaction cannot release one lock.

**Cost.** A migration that has read system tables gets 40001 if the migration of another database commits a change of a role or a database during its commit, which
[proved frequent](role-in-migration-fails-other-migrations.md). The check takes as long as before, and
delays the schema changes of its own database, and those that need the cluster's lock exclusively, like any open migration.

**Test.** `sim.TestRepeatedCatalogReadOfCommitBlocksNoOtherDatabase`.
