# A READ ONLY transaction with only quick statements did not survive its node

Found by an independent tester (a model). The transaction runs its statements without a pause and then is idle. A row changes and its node
is killed. Its next statement gets `40001` instead of continuing. No answer is wrong.

**Cause.** A clock round is verified only at an age of 50 ms, and the proxy learns the result only from a later reply. It resumes the snapshot as
unverified, so any newer version is uncertain.

**Fix.** Once a second, the proxy asks the nodes of such idle readers which snapshots they have verified. It accepts the answer only for the same session and timestamp.
A node that fails within that second still fails the reader if its rows have changed, as one that fails before any verification must.

**Rejected.** Verifying before the first reply, which would read the cluster state for every clock round, also of short transactions.

**Cost.** A new call, at most once a second from a proxy to a node, and only while such a reader exists.

**Test.** `sim.TestReadOnlyTransactionWithQuickStatementsContinuesOnAnotherNode`.
