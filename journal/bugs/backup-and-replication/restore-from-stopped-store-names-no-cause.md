# A restore from a stopped store printed nothing for 2 minutes

Found by an independent tester (a model), with the store of a stopped `spate dev`. It ended with `context deadline exceeded`.

**Cause.** Only the cluster's store had a first read with a short timeout, and a restore into a new directory opens only that of the backup.

**Fix.** That one has it too: after 10 s the error names the endpoints and `spate dev`.

**Also.** Another tester (a model) killed such a restore in its first 0.1 s. One of three replica directories existed, so the next run took the directory for one machine of a deployment.
All three are now created before any storage node starts.

**Cost.** One request.

**Test.** `TestContinuousBackupOutlastsARefusedDeletion`, `dev.TestEveryReplicaDirectoryExistsBeforeAStorageNodeStarts`.
