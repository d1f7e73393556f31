# A later schema change started the upgrade again

Found by an independent tester (a model). After `CREATE DOMAIN email`, the next statement of the migration hung. A temporary view of any role could stop the cluster.

**Cause.** An index that needed no rebuild kept its mark, and was judged again in each later catalog.

**Fix.** [The upgrade clears every index's mark](upgrade-with-two-databases-blocks-all-statements.md).

**Test.** `sim.TestUpgradeIgnoresNamesOfOtherDatabasesAndEndsOnce`.
