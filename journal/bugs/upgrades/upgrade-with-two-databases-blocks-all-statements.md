# A name that two databases shared kept the upgrade from ending

Found by an independent tester (a model). With an index on `lower(email)` and a domain `email` in another database, every statement got `40001` for good.

**Cause.** Whether an index needed a rebuild depended on the objects that its text could name. The check saw all databases, and the upgrade only one.

**Fix.** It depends only on the index's own mark, which [its rebuild](upgrade-misses-indexes-of-changed-routines.md) always clears.

**Test.** `sim.TestUpgradeIgnoresNamesOfOtherDatabasesAndEndsOnce`.
