# An undecided schema change stopped every transaction

Found by an independent tester (a model). Both controllers and one compute node were paused while `CREATE TEMP TABLE`
committed. Every request on the other nodes then got `40001`.

**Cause.** The change was prepared on every node and lacked one vote, which only that node or a controller can supply. A new
transaction waited for it, because it could have been acknowledged.

**Fix.** A live coordinator acknowledges a schema change, in its reply or in a lookup, only after every node has applied it or
is fenced. A node on which it has been undecided for 1 s reads the cluster state. If it is live and the coordinator is not `RECOVERED`, which the
controller awaits before it answers a lookup, the change is
unacknowledged, and the transaction runs like one that began just before the prepare. It waits only if it uses a changed
object. `spec/catalog_outcome.pml` models this. The vote of a recovered coordinator is read from its final checkpoint, without a controller.

That fix made the reply wait for the seal of a node that failed between its vote and the outcome, beyond the promised 2 s. So after 250 ms without
every reply, the coordinator writes the outcome to `cluster/schema-outcome` and acknowledges. A node with an undecided change reads that object
too, and applies the outcome. The write is conditional and never lowers the timestamp, because a late one could hide a later change.

**Rejected.** Acknowledging after a timeout alone lets a cut-off node serve the previous catalog. Using the previous catalog without a proof is only as safe as the list of a statement's dependencies is
complete. Asking the coordinator fails when that is the paused node.

**Cost.** One more round trip per schema change. While a change is undecided, each new transaction shares two reads of storage.
Protocol version 4, because an earlier node would ignore the object.

**Test.** `sim.TestUndecidedSchemaChangeBlocksOnlyUsersOfItsObjects`,
`sim.TestSchemaChangeIsAcknowledgedWithoutNodeThatFailsAfterItsVote`,
`sim.TestSchemaChangeIsAcknowledgedOnlyAfterEveryNodeHasAppliedIt`,
`sim.TestUndecidedSchemaChangeOfPartlySealedCoordinatorBlocksNoOtherTransaction`,
`sim.TestSchemaChangeOfRecoveredCoordinatorIsDecidedWithoutController`.
