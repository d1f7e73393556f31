# A lagging replica kept the upgraded store from starting

Found by an independent tester (a model). One of five storage nodes of disk format 1 was down for 150 s before the upgrade. Afterwards no node became ready.

**Cause.** [The guard against a foreign directory](../object-storage/store-foreign-disk-overwrites-replicas.md) required a common object in each pair of replicas. A small database replaces nearly all its objects within minutes.

**First fix.** A directory was exempt from the comparison if, in each of its shards, both other replicas had its state or both could send it only a snapshot. Two nodes of five that had stopped at different times still kept the store waiting: the second was behind in one shard, and ahead of the first in another.

**Fix.** [Each shard is judged by its logs](upgrade-accepts-diverged-directory.md), and a replica that is behind needs no common object. `spec/store_upgrade.pml` checks that a store's own directories are always accepted.

**Rejected.** Deciding for each other replica separately exempted two correct replicas behind a foreign one. Founding the store without that directory leaves its node down until an operator empties it.

**Cost.** A replica that lags at the upgrade gets a snapshot.

**Test.** `TestReplicasOfOneStoreFoundIt`.
