# A large row closed the link to its node

Suspected by an independent tester (a model) from reading, and reproduced with a slow network. A row that took 2 s to transfer
gave `40001` on every attempt, and aborted the other transactions of the link.

**Cause.** The proxy took only complete replies as signs of life, and the reply to its ping waited behind the row.

**Fix.** Both ends of a link count the progress of a large message. A write counts only beyond what a socket can buffer.

**Cost.** None.

**Test.** `TestLargeRowOnSlowNetworkKeepsItsLink` in `internal/proxy`.
