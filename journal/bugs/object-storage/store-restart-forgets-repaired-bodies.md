# A rebuilt storage node forgot repaired bodies

Found by an independent tester (a model). After two replacements and a crash of all nodes, some objects had no copy left.

**Cause.** A repaired body got its location only after its fsync. A checkpoint in between saved the object without one, and started replay after the record.

**Fix.** One mutex covers a checkpoint and the writing of copied bodies.

**Rejected.** Setting the location before the fsync would let compaction free the only durable copy.

**Cost.** Repair pauses during a checkpoint.

**Test.** `TestCheckpointKeepsABodyThatIsBeingRepaired`, which holds the fsync.
