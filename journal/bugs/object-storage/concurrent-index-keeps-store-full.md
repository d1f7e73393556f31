# CREATE INDEX CONCURRENTLY filled the store for good

The guide stated it as a limit, and a developer (a model) reproduced it: an index of 230 MB in a built-in store with 120 MiB for each replica. The statement never returned, and 2 small writes committed in the next 130 s.

**Cause.** A large transaction gets 53100 when its files find no space, but the backfill is many small commits through the log. Once the store refused the log, no commit could drop the index.

**Fix.** Below 1 GiB, a storage node reports its free space in each response. The backfill waits before a batch while that is below half of what it was at its start. After 90 s, in which the collector deletes
what it can, the statement gets 53100 and drops the index. In the same case it now fails after 110 s, and a write committed every second meanwhile.

**Rejected.** The signal for low space, which shortens the history, starts 8 GiB before the limit, and would refuse small indexes there. Letting the log use the reserve for the drop needs that of every node, whose other commits would exhaust it.

**Cost.** An index that needs most of the last 512 MiB is refused although it might fit.

**Open.** A bucket with a quota reports no free space and has no reserve, so the statement waits there until the quota is raised, as every commit does. Nothing was built. An error after a timeout would free nothing, because dropping the index is a commit.
Deleting a padding object first helps only if the store counts its usage at once, and the batches in flight and all other logs would take that room before the drop. `sim.TestKnownBugConcurrentIndexWaitsOnABucketAtItsQuota` shows it.

**Tests.** `sql.TestConcurrentIndexIsDroppedBeforeItFillsTheStore`, `objstore.TestSpaceGuardWaitsForTheFullestDisk`, `s3server.TestFullDiskRefusesPutsOnly`.
