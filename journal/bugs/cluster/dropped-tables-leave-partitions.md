# Each dropped table left a partition

Found by an independent tester (a model). Four rounds of 50 staging tables left 201 partitions in a cluster without tables. Temporary tables did the same.

**Cause.** Each partition group with data gets a partition, no merge crossed the start of a group or a pinned boundary, and group IDs are not reused. The controller did not know that a group had ended.

**Fix.** Four times per scale-in delay, the controller asks the owner of the catalog for the groups that have an index. Boundaries within any other allocated group are merged like cold ones, and are not split off again for the files that remain. During a restore, whose rows precede their tables, no group counts as unused.

**Rejected.** Merging empty partitions needs no catalog, but would remove the boundaries that `spate_split` sets before a load, and wait for compaction.

**Cost.** One call and one read per 75 s.

**Test.** `sim.TestPartitionsOfDroppedTablesAreMerged`.
