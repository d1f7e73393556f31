# An undecided schema change stops every transaction

Found by an independent tester (a model). Both controllers and one compute node were paused while `CREATE TEMP TABLE`
committed. Every request on the other nodes then got `40001`.

**Cause.** The change is prepared on every node and lacks one vote, which only that node or a controller can supply. A new
transaction waits for it, because it may have been acknowledged.

**Fix.** None; the bug is open. Starting with the old catalog is unsafe: successful name lookups are not validated, so a
session could write to a permanent table that its acknowledged temporary table hides. Only the coordinator of the change can
prove that it is unacknowledged, and that may be the paused node. A fix needs dependencies on names. Service resumes when a
controller or the node returns.

**Test.** `sim.TestKnownBugUndecidedSchemaChangeBlocksUnrelatedTransactions` is expected to fail, and passes while the bug
shows.
