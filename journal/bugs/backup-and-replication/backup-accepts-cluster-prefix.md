# A backup could be written to the cluster's own prefix

Found by an independent tester (a model). `spate backup` accepted the cluster's prefix, a parent of it, and `PREFIX/cluster`. Deleting that backup
by its prefix, as the manual says, would delete the cluster.

**Cause.** The command checked only that the target had no `manifest`.

**Fix.** `backupFlags.checkTarget` refuses a URL that is or contains the prefix of the cluster, or of the one in `--backup-data-dir`, or under which that
stores objects. Addresses do not identify servers, so it asks the backup's servers whether they hold `cluster/state` at the cluster's URL. Credentials that
may not read that object count as other servers. `PREFIX/backups/monday` stays allowed, because a cluster in the root of its only bucket needs it.

**Test.** `TestBackupRefusesPrefixOfClusterOnlyOnItsServers` and `TestOverlapsClusterObjects` in `cmd/spate`.
