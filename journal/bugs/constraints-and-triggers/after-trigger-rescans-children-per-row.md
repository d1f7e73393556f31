# With an AFTER trigger, a DELETE scanned the child table once per row

Found by an independent tester (a model). Deleting 1,000 parents took over 40 s, not 0.1 s, if the foreign key had no index.

**Cause.** [Actions and checks run between the triggers of the rows](after-trigger-runs-after-all-cascades.md), each with its own scan.

**Fix.** The first scan also collects the primary keys of the children of all later rows. Each later action or check reads those rows
again. An insert or update of a child, also by a trigger, removes the entry of its parent, whose turn then needs a new scan.

In one run each, with 200,000 children, deleting 2,000 unreferenced parents took 0.12 s, and cascading to all children 2.5 s.

**Rejected.** Discarding the keys without children in advance: a trigger can give them children that an action must find, and cascades
would stay quadratic.

**Cost.** The child keys have [a limit](../resource-limits/child-caches-exceed-node-memory.md); more children need further scans. So does each
row whose children an earlier trigger has written.

**Test.** `TestDeleteWithAfterTriggerScansChildrenOnce` counts the scanned rows. `internal/sql/testdata/trigger_order.sql` covers invalidation.
