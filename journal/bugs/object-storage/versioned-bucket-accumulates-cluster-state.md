# A versioned bucket kept every version of the cluster state

Found by an independent tester (a model). MinIO refused further updates at its limit of versions, and no controller could become active again.

**Cause.** Only the log's entries and a few other objects asked for their replaced versions to be deleted. A process also had to write a name 32 times before the first deletion, and delete markers were never removed.

**Fix.** Every object that is overwritten asks for it, each process starts at a random phase of the 32 writes, and noncurrent delete markers go too.

**Rejected.** Pruning after every unconditional PUT would keep a counter for each of the many names that are written once.

**Cost.** One listing per 32 updates, on versioned buckets only.

**Test.** `objstore.TestAllNoncurrentVersionsAndNoOthersAreDiscarded`, `cluster.TestOverwrittenObjectsDiscardTheirVersions`.
