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

**Rejected.** Using the previous catalog without a proof is only as safe as the list of a statement's dependencies is
complete. Asking the coordinator fails when that is the paused node.

**Cost.** One more round trip per schema change. If a node fails between its vote and the outcome, the reply waits for its seal.
While a change is undecided, each new transaction shares a read of the cluster state.

**Test.** `sim.TestUndecidedSchemaChangeBlocksOnlyUsersOfItsObjects`,
`sim.TestSchemaChangeIsAcknowledgedOnlyAfterEveryNodeHasAppliedIt`,
`sim.TestUndecidedSchemaChangeOfPartlySealedCoordinatorBlocksNoOtherTransaction`,
`sim.TestSchemaChangeOfRecoveredCoordinatorIsDecidedWithoutController`.
