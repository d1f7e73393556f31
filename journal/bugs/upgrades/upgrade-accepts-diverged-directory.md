# The upgrade of the store's disks accepted a diverged copy

A documented limit, which a developer (a model) reproduced on real processes. Three nodes of e172df4 were stopped and copied, and both stores ran on. At the upgrade
node 0 had the copy's directory. Of the 60 objects that the store had acknowledged since, all were lost if the copy had written 300, and 16 if it had written 60.

**Cause.** Directories of format 1 have no store ID, and the guard asked only for one common object, which a copy has. Raft takes equal terms and indexes for equal entries,
so the copy either won the election or kept its own state.

**Fix.** For each shard, a directory without an ID reports a digest of its applied state, and of the state after each unapplied entry (`replica/history.go`). Body IDs are random, so
their sum identifies a state. `spec/store_upgrade.pml` came first. The directories found a store only if, in each shard:

| Rule | Excludes |
|---|---|
| Equal terms and indexes have equal digests | A copy that the leader would continue from |
| Two replicas hold the newest applied entry, as two have synced it | A copy that is ahead |
| A replica that lacks that entry is behind each that holds it | A shorter copy of a later term |
| A holder has no other entry where a replica has applied one | A copy that can never catch up |

A founder drops its applied entries when it gets the ID, so a replica outside the compared range gets a snapshot. It did so at its start before, which left a gap under
`--trust-disk`. One holder is enough if it has `--trust-disk`, or if one replica is empty and the other has an object in common with it.

**Failed attempts.** Checksums of the applied entries do not survive a restart, since each start writes a checkpoint. The first form of the third rule compared the replica with
the entry, not with its holders. The model showed that it refuses a store's own directories when an entry of an earlier term has just been committed.

**A lead that did not reproduce.** A founder that restarts cannot send old entries to a foreign directory: its log then begins at the checkpoint that holds the ID. Eight restarts
during an upgrade changed nothing, before or after this fix.

**Cost.** [One old disk can make the upgrade wait](upgrade-refused-with-one-old-disk.md) for `--trust-disk`.

**What remains.** In these cases the directories are exactly those that one store can have, so no rule can refuse them.

- A foreign directory that is behind both replicas in every shard is overwritten. The upgraded store loses nothing; the other store loses that replica.
- Two copies, or a copy and an empty directory, replace a shard's only own directory if they are ahead of it.
- A copy differs only in entries that no replica has applied, which is about the last write of each shard.

**Test.** `TestDivergedOrForeignDirectoryFoundsNoStore`, `TestReplicasOfOneStoreFoundIt`, `TestInitialMemberKeepsNoAppliedEntry`; `TestForeignDirectoryBehindBothReplicasIsOverwritten`,
`TestCopyThatNoReplicaContradictsIsAccepted`.
