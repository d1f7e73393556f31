# One lost copy of a slot made the creation of a branch fail

Found by an independent tester (a model). `spate branch create --at` failed after 30 s with `a transaction in the log of node 1 stayed undecided`, on a healthy cluster.

**Cause.** A reader of a live log took every slot with one copy, and all later ones, for slots that a seal may still omit. An idle node never archives them. A replication stream
that read an unresponsive node's log stopped at the same slot.

**Fix.** A slot is decided if the last slot of the chain continues it and counts it as stored. A checkpoint follows every commit, so such a slot appears within 3 s. A seal still adds
a second copy, and a slot with two versions is still an error.

**Cost.** None.

**Test.** `wal.TestSlotWithOneCopyIsDecidedOnceASuccessorCountsIt`.
