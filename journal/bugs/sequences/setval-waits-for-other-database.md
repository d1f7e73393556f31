# setval waits for an open setval in another database

Found by an independent tester (a model). A Django `TestCase` with fixtures and two databases hangs: one thread opens a transaction in each, and `loaddata` calls
`setval` in both. The holder is idle, so no deadlock is detected.

**Cause.** `setval` is a [schema change](../../decisions/sequence-blocks.md), and the cluster has one catalog lock, which a transaction holds until it ends.

**Open.** Three fixes were considered by reading the code, and none was implemented, because each changes the design:

- A lock per database. Schema changes assume that the catalog cannot change under the lock. They allocate object and index IDs from it, and
  share roles; one object, `cluster/schema-outcome`, holds the outcome of the latest.
- Taking the catalog lock at commit. `setval` would then lock the sequence before the catalog, and `ALTER SEQUENCE` in the opposite order, so they
  could deadlock. It would also overwrite a rename or drop that commits meanwhile, unless it fails with 40001.
- Committing `setval` separately, as PostgreSQL does. The caller may hold the catalog lock, or the sequence may be uncommitted, and a rollback would no
  longer undo it, as the manual says.

**Test.** `sim.TestKnownBugSetvalWaitsForOtherDatabase`.
