# A restore of rows from 0.5.0 skipped the upgrade of a table with an unfinished index

Found by an independent tester (a model). The table's unique index on a routine then missed rows and accepted duplicates.

**Cause.** The restore drops unfinished indexes and temporary schemas. That stored the table in the current version before the upgrade had reviewed it, and the review selects objects by their stored version.

**Fix.** Those drops wait for the upgrade, as statements do. The command's last step has no deadline while its calls time out, because the upgrade can rebuild large indexes.

**Cost.** Such a restore returns only after the upgrade, for which the first statement waited before.

**Test.** `ddl.TestDropOfUnfinishedIndexFollowsTheUpgrade`.
