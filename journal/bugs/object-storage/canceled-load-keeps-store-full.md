# The files of a canceled load kept the store full for good

Found by an independent tester (a model). One uncommitted `INSERT ... SELECT` filled the built-in store and was canceled. With one live row, no write committed in 6 minutes.

**Cause.** Freeing space needed a write, and the store refused all writes although it kept 512 MiB free. A file is garbage only below its node's upload watermark. Raising that takes a log slot, a flush,
a checkpoint and an update of the cluster state. Three other bugs have the same cause: [a backup's pin](backup-pin-keeps-store-full.md), [a branch's deletion](branch-delete-cannot-free-full-store.md)
and [the retirement of a ring](full-store-blocks-collector-in-ring-retirement.md).

**Fix.** A PUT with the header `Spate-Reserve` may take the upper half of the reserve; `priority.WithReserve` marks the writes that precede a deletion. A node's log and checkpoint use it only while a checkpoint that
releases files is being written, so clients cannot exhaust it. Three more waits had to end:

- A compaction never waits for space, since its unfinished files hold the watermark down. [It has a part of the reserve](superseded-rows-keep-store-full.md).
- A load that nobody cancels gets 53100 after a minute, which exceeds what the collector needs to free everything else.
- The collector gave up each cycle when the history's index could not be written, before it looked for files. It now discards the history and goes on.

**Rejected.**
- *The node deletes the files of an aborted load itself.* That needs no PUT, so it would also work under a quota. But a machine that is reverted to a memory snapshot from before the abort would commit the load with deleted files.
  Only a later durable slot excludes that.
- *The whole log uses the reserve.* No write would be refused, so no proxy would learn that the store is full until the reserve was gone too.
- *A byte budget at each shard's leader*, to leave the pings unchanged. A controller in a long outage would spend it on overwrites. The ping has a new last field instead, which 0.5.0 ignores.

**Wrong guess.** `RunUnlessFull` canceled a write when any request of its client was refused, so it would have canceled the very writes that the reserve admits. It now watches only its own class,
and a write into the reserve no longer clears the evidence that the store is full.

**Regression.** An independent tester (a model) found that such a failure reached the client as `40001 conflict` if another node met it at `COMMIT`, so a retry loop would fill the store again: commit-in-full-store-reports-conflict.
Every refused prepare became a retry error. This one now has a reason that maps to 53100 (`sim.TestCommitWhoseFilesFoundNoSpaceIsNoConflict`).

**Cost.** None outside a full store. A bucket with a quota has no reserve: there a canceled load's files stay until the quota is raised.

**Test.** `sim.TestFilesOfFailedLoadDoNotKeepStoreFull`, `s3server.TestFullDiskAcceptsPutsIntoHalfOfItsReserve`.
