# A lagging replica kept the upgraded store from starting

Found by an independent tester (a model). One of five storage nodes of disk format 1 was down for 150 s before the upgrade. Afterwards no node became ready.

**Cause.** [The guard against a foreign directory](bug-store-foreign-disk-overwrites-replicas.md) required a common object in each pair of replicas. A small database replaces nearly all its objects within minutes.

**Fix.** A directory without a store ID also reports the range of each log, and drops its applied entries at the start. It is exempt from the comparison if, in each of its shards, both other replicas have its state or both can send it only a snapshot (`isOutdated`). No object that only it holds then enters the store. `spec/store_id.pml` does not model the exemption.

**Rejected.** Deciding for each other replica separately exempted two correct replicas behind a foreign one. Founding the store without that directory leaves its node down until an operator empties it.

**Cost.** A foreign directory of format 1 that is behind in every shard looks the same, and is overwritten if it is present at the upgrade. A replica that lags at the upgrade gets a snapshot. Two lagging replicas of one shard that lack common objects can still keep the store waiting.

**Test.** `TestOutdatedDirectoryNeedsNoCommonObject`.
