# An open schema change kept new nodes from serving

Found by an independent tester (a model). After `BEGIN; CREATE TEMPORARY TABLE`, a scale-out moved partitions to nodes that
stayed in state `starting`, and their updates failed until that transaction ended.

**Cause.** A joining node loaded the catalog under the lock that a schema change holds from its first statement. It needs to
exclude only the interval from the listing of the nodes to the outcome.

**Fix.** A second lock covers that interval. A schema change takes it at commit, before it lists the nodes, and a joining
node loads under it. The node therefore either is in the list or loads the result.

**Rejected.** Only withholding partitions from nodes that are not ready ends the errors, but the cluster still cannot grow.

**Cost.** One more call in the commit of a schema change. Nothing is stored under the new key.

**Test.** `sim.TestNodeJoinsDuringOpenSchemaChange`; `sim.TestNodeThatJoinsDuringCommitOfSchemaChangeLoadsIt` for the other
order.
