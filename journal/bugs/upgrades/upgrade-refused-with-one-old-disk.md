# The upgrade of the store's disks waits if one replica has an old disk (open)

Found by an independent tester (a model). Three nodes of e172df4 were killed under load, and one returned with an earlier state of its disk. In 2 of 6 upgrades no shard served,
and the log said `only node 0 has entry`. Nothing is lost. A cost of [refusing diverged copies](upgrade-accepts-diverged-directory.md).

**Cause.** Two replicas must hold the newest applied entry. The standby is up to 60 ms behind, so after one old disk only the leader has it.

**Why it stays.** Format 1 keeps no trace of an applied entry whose object has been replaced. So the leader's directory reports exactly what a copy reports that wrote other objects
in place of acknowledged ones, and then replaced them. The test compares the two. The variant `NO_SECOND_HOLDER` of `spec/store_upgrade.pml` accepts one holder and violates `keeps_applied`,
with logs of three entries, so a bound on the holder's lead does not help either. Only the operator knows which directory it is.

**Rejected.** Accepting one holder if the other logs are prefixes of its journal: a copy that was made from the stopped store and ran on has that journal too, and
its deletions would remove acknowledged objects. Letting the other shards serve: every log has slots in all shards, so the database would still wait.

**Remedy.** Start the named node once with `--trust-disk`. The messages also offered an empty directory, which on that node loses acknowledged writes. They now say to keep every directory.

**Test.** `TestKnownBugUpgradeWaitsWithOneOldDisk`.
