# Values repeated after a forward setval

Found by an independent tester (a model). 105 of 405 values were handed out twice while a `setval` was uncommitted.

**Cause.** Nodes kept using the old counter and passed the start of the new one. `TRUNCATE ... RESTART IDENTITY` did the
same, and `RESTART` let nodes use up their blocks.

**Fix.** Every replacement of a counter goes through `ReplaceCounter`, which locks the old one and takes its blocks back from
all nodes.

**Rejected.** The lock alone leaves blocks that reach beyond the new start.

**Cost.** `nextval` waits while a `setval` is uncommitted. `setval` makes one more call to every node.

**Test.** `sim.TestUncommittedRestartRevokesBlocksOfAllNodes`.
