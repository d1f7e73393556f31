# A READ ONLY transaction with only quick statements does not survive its node

Open. Found by an independent tester (a model). The transaction runs its statements without a pause and then is idle. A row changes and its node
is killed. Its next statement gets `40001` instead of continuing. No answer is wrong.

**Cause.** A clock round is verified only at an age of 50 ms, and the proxy learns the result only from a later reply. It resumes the snapshot as
unverified, so any newer version is uncertain.

**Not attempted.** The node could notify the proxy when the verification ends, which needs a new message.

**Test.** `sim.TestKnownBugReadOnlyTransactionWithQuickStatementsIsLostWithItsNode`.
