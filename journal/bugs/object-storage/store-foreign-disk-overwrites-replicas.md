# A disk of another deployment overwrote both healthy replicas

Found by an independent tester (a model). Within 10 s of its start, 47 of 60 acknowledged objects got 404.

**Cause.** A directory had no identity. Recovery guards against a log that is behind; this one had the highest term and won the elections.

**Fix.** A directory gets a random ID when it is first opened. Once all nodes report no store ID, the list of their directory IDs becomes it (`replica/identity.go`, `spec/store_id.pml`). A directory in that list may take the ID from any peer, so a crash during the first start or an upgrade is harmless. Any other must be empty and hear the same ID from both other replicas of a shard. Nodes with different IDs do not connect, and nothing is erased.

Directories of version 1 have no ID, so a foreign one could still found the store with the others during the upgrade. The first guard required a common object in each pair of them. [The founders now compare their states](../upgrades/upgrade-accepts-diverged-directory.md).

**Rejected.** A fingerprint of the credentials misses reused ones and breaks their replacement. With a plain random store ID, a directory of version 1 whose node crashed before it stored the ID looks like a foreign one.

**Cost.** Disk format 2. The first start needs every node. Two lost disks of a shard need `--trust-disk` on the third. A copy from before the upgrade is refused.

**Test.** `TestDiskOfAnotherStoreIsRefusedAndKept`, `TestDirectoryWithDataJoinsOnlyAStoreThatItFounded`, `TestDivergedOrForeignDirectoryFoundsNoStore`.
