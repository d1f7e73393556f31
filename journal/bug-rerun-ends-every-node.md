# The proxy reran a statement on four nodes that it ended in turn

Found by an independent tester (a model), with each statement that crashed a node.

**Cause.** A request whose node is lost runs again up to three times, whatever ended the node.

**Fix.** The second loss gives `40001` if both nodes vanished without draining or falling silent first, and the statement has never completed
through this proxy. Shapes that differ only in literals count as one statement.

**Rejected.** One rerun for every request would add errors when two nodes fail together. No rerun would make every crash visible.

**Cost.** The first execution of a statement gets `40001` if two nodes are killed under it. A known statement with a fatal parameter can still end
four nodes, and a client that retries ends more, so the limits on statements remain the actual protection.

**Test.** `TestStatementThatEndsItsNodeRunsTwice` in `proxy`.
