# The proxy reran a statement on four nodes that it ended in turn

Found by an independent tester (a model), with each statement that crashed a node.

**Cause.** A request whose node is lost runs again up to three times, whatever ended the node.

**Fix.** The second loss gives `40001` if both nodes vanished without draining or falling silent first, and the second node answered after the first was lost.
A statement that is known to have completed with the same values is exempt.

**Rejected.** One rerun for every request would add errors when two nodes fail together. No rerun would make every crash visible.

Exempting every statement whose shape had completed let a fatal parameter end four nodes.

**Cost.** A request gets `40001` if two nodes are killed under it in turn. A client that retries ends more nodes, so the limits on statements remain the actual protection.

**Test.** `TestStatementThatEndsItsNodeRunsTwice` in `proxy`.
