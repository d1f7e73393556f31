# After an abandoned restore, the partitions of dropped tables were never merged

Found by reading, by an independent tester (a model). It also affected a branch or a backup that was taken during a restore of rows.

**Cause.** While the marker of an unfinished restore exists, no partition group counts as unused, because its rows precede its tables.

**Fix.** That ends once the cluster has a table, since the restore cannot finish then.

**Cost.** None.

**Test.** `sim.TestAbandonedRestoreHidesUnusedGroupsOnlyUntilATableExists`.
