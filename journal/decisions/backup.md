# Backups: first a scan in one transaction, then a copy of files

Subject: Partitions and files

## Problem

Object storage survives lost machines, but not a dropped table or a deleted bucket. Copying the prefix of a running
cluster gives nothing usable: each node's log is copied up to another instant, and the collector deletes files meanwhile.

## Options

| Option | Drawback |
|---|---|
| Copy the sorted files, and read them at one timestamp | The fastest, and could be incremental. It needs a pin in the cluster state that the collector and every compaction obey, which changes I7. Not built. |
| `COPY` each table through a proxy, and regenerate the DDL | A second description of every schema feature, which would fall behind. A restore rebuilds indexes and checks constraints again. Not built. |
| Scan every index in one deferrable transaction; store keys, rows and catalog objects as they are | Sequential; holds old versions while it runs |

## Decision

The last. It adds no invariant: the snapshot is as right as any read-only transaction. Chunks pass through the command, so
compute nodes need no credentials for the destination.

A deferrable transaction pinned versions only on the nodes that were live when it began. A partition that moved to a new
node lost them at its next flush, so a scale-out restarted the backup. `Txn.JoinNewNodes` now runs before each batch.
Without it `TestBackupKeepsItsSnapshotWhileTheClusterGrows` sees one restart, and with it none.

A restore commits each chunk separately and the catalog last. Comparing the reserved IDs looked sufficient for resuming,
but two backups of one cluster have the same ones, and rows of the first would survive among the second's. A marker row
names the backup instead.

The first clean-up left a chunk behind: a cancelled PUT took effect after its DELETE. Uploads now finish first.

## Measurements

Three nodes of one core and 256 MiB, 10 to 30 ms of storage latency, a shared machine, one run each.

| Data | Backup | Restore |
|---|---|---|
| 8.9 MiB, cached | 0.3 to 0.4 s | 0.7 s |
| 493 MiB, twice the caches | 68 s | 26 s |

The cold scan took about one storage round per batch of 1,024 entries, whatever their size: 1.5 MiB/s for small rows and
24 MiB/s for 700-byte rows. I had expected read-ahead to hide more. It is synchronous and starts again at 4 blocks in each
table, which probably explains it, but I did not confirm that. At this rate 100 GB takes hours, and one failed node restarts
it. That size needs the first option, or several transactions that share one timestamp.

With the read-ahead of [parallel-scans](parallel-scans.md) and no change to the backup, the same data took 10.6 s, and 10.4 s
with empty caches: about 33 MiB/s for small rows and 50 for large ones. The restore took 6.3 s. These runs had 12 cores at a raised
priority, so not all of the gain is the code's. At 47 MiB/s, 100 GB takes about 35 minutes.

## Checking a restore

The on-sale checker reported lost commits on a restored cluster, rightly: the history continues after the snapshot.
`--backup-time` turns replies after that time into unknown outcomes. Earlier commits must still be present, and every
transaction whole. The test also requires that the check fails without the flag.

In the simulator, 180 backups taken during random faults (`-run BackupsUnderRandom -backup-seeds 60`) all restored to a
ledger whose balances sum to 0.

## Files replace the scan

At 47 MiB/s, 2 TB takes 12 hours, every backup was a full one, and a node's failure restarted it. [Branches](history.md) brought what the first option
had lacked: a consistent cut that is computed from storage alone, and pins that the collector obeys. A backup now copies the files of such a cut, and the
export on the compute nodes is deleted.

| Question | Choice | Rejected |
|---|---|---|
| Unflushed rows | They stay in the snapshot's checkpoints, and a restore flushes them | New files at backup time, whose IDs the cluster could use later |
| Restore into a running cluster | The command reads rows from the files, and loads them as before | Opening the files there. Each block's checksum includes the file's ID, which that cluster has already used, and blob pointers hold IDs too. |
| Name of a copied file | Its ID and a hash of its ETag | The ID alone. A cluster whose bucket was reverted writes other contents under the same IDs, and their checksums would pass. |
| A second backup to one URL | Refused without `--incremental` | Adding a snapshot silently, which would change what `s3://backups/monday` restores |
| The pin | An entry in the registry of branches that expires after 5 minutes | A permanent one, which a killed command would leak. Safety does not need it: a missing file restarts the backup. |
| Deleting old snapshots | Only objects that were listed before the manifest was read (`spec/backup.pml`) | A lock, which needs a timeout that is trusted |

`spate dev` with 10 to 30 ms of storage latency and 392 MiB of incompressible rows in 59 files, on a shared machine with a load average of 25 to 45. The backup
is on the same built-in store. The raw copy is a program that only reads and writes those files, 8 to 64 at a time, alternating with the backups.

| Operation | Runs | Median | Range | MiB/s |
|---|---|---|---|---|
| Raw copy | 8 | 2.7 s | 1.8 to 4.6 s | 146 |
| Full backup | 8 | 4.7 s | 2.8 to 6.1 s | 84 |
| Incremental backup without new files | 1 | 0.9 s | | |
| Restore of files, into a store without added latency | 1 | 2.3 s | | 170 |
| Restore of rows, into three nodes | 1 | 11.6 s | | 34 |

A full backup ran at 58% of the raw rate. About 1 s of it is some 30 serial storage rounds, whatever the size; without that it is 73%. All bytes pass
through the command, so its machine's network is the limit for large clusters. A server-side copy would remove that within one provider, and is not built.
