# A backup held rows whose sequence values its counter had not issued

Found by an independent tester (a model). With one clock 200 ms behind, `nextval` repeated a restored ID in about a tenth of the backups.

**Cause.** An allocation is a separate transaction. A row with its value could commit at a lower timestamp on the slow node, and the
snapshot fell between the two.

**Fix.** The backup reads the counters at a second snapshot, taken after every node has passed the first. Each row of the first had
its value by then.

**Rejected.** Returning the owner's clock with an allocation misses a value that a client carries to another node.

**Cost.** One more clock round per backup. A restored sequence can skip values that were drawn between the snapshots.

**Test.** `sim.TestBackupCoversSequenceValuesAllocatedAboveItsSnapshot`.
