# Without a controller, a backup replayed the whole log into one object

Found by an independent tester (a model). After 273 MiB of inserts while both controllers were paused, `spate backup` peaked at over 2 GiB and failed with `EntityTooLarge`.

**Cause.** A cut started at the checkpoints in the cluster state, which only a controller advances. It held every later write in memory, and the snapshot stored those of a partition in one object.

**Fix.** A cut of the latest instant, also that of `spate branch create`, starts at a node's later checkpoints, as recovery does. It does not see the handoffs before such a checkpoint, so it uses one only if the node is the source of no handoff and the state has allocated no epoch meanwhile.
In every case, unflushed rows beyond 64 MiB now continue in further objects of the snapshot.

Streams at first took those checkpoints too, and [lost commits](stream-skips-commits-before-unrecorded-checkpoint.md).

**Rejected.** Using the later checkpoints unconditionally: after a move, the source's lacks the range before the target's has it. Flushing the replay into files needs file IDs that no node of this or a restored cluster takes.

**Cost.** One HEAD request per node. The log is still read from the recorded slot. If the last controller ended during a move, the source's writes since then are still held in memory.

**Test.** `sim.TestBackupWithoutControllerStartsAtLatestCheckpoints`, `sim.TestBackupIgnoresCheckpointsAfterLaterMove`, `backup.TestLargeRemainderSpansObjects`.
