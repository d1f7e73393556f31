# History and branches

Subject: Partitions and files

## Problem

An accidental `DELETE` could not be undone, and a restore of 2 TB takes an estimated 7 to 45 hours. Files are immutable, so any recent
instant should open without copying them, at no cost to commits.

## What to retain

These counts are computed for a day at 3,000 requests/s on four nodes.

| Option | Objects | Drawback |
|---|---|---|
| Delay every deletion by a day | 1 million segments, 115,000 checkpoints, and more files | The built-in store holds all metadata in memory, and the collector lists it |
| Keep a day of versions in the files | None more | Every read and compaction of a hot row pays |
| Some versions of the cluster state (bases), and the logs copied into packs (built) | 23,000 packs, and the files of about 250 bases | The controller reads and writes every log once more; opening an instant replays |

The compute nodes could write packs from memory and save the read. That puts work into the process that commits, and the controller
would still need the same code for the end of a sealed log.

## What an instant is

The transactions with a commit timestamp up to T. Timestamp order is a serial order, so that is a snapshot, and tests compare it with a snapshot read at T.

Replaying each node's state machine would need the files named by every later `ACQUIRE` and final checkpoint, which are the ones that thinning removes. So replay follows
rows and not owners: for each route, the newest image in the base, plus the later commits of any log, sorted by timestamp. Only ingested files need pins between bases.

- A prepare takes the outcome in its own log, or in the final checkpoint. Resolving it from votes would work on a killed cluster too, but needs votes that have been pruned.
- A node with a slow clock can commit below T at any later time. The reader repeats its round over all logs until one finds nothing new.
- A row can commit below the reservation of its sequence value ([as in backups](../bugs/backup-and-replication/backup-misses-sequence-advance-under-skew.md)). No log bounds that distance,
  so the counters come from the latest instant. The price is a gap, which can exhaust a small bounded sequence.

A branch is stored as final checkpoints of nodes that never ran, so its start is an ordinary failover. Its node IDs start at 10^9, and the store client reads files of lower IDs
from the parent's prefix. Only reads are redirected. It pins the files that it started with until it is deleted; releasing them as it compacts is not built.

## Collection

The first protocol made a base valid while its object existed, and fenced old collectors by term. Its model failed; the probable cause is a paused collector that writes a deleted base again.
The kept one has one index, read before the cluster state and swapped after it, and needs no terms. Discarding the history is one DELETE, so it works in a full store.

A listing returns retained objects too. It now waits until one object has changed per 16 retained ones, or for the sweep every 10 minutes.

## Figures

`spate dev` with four one-core nodes, the on-sale at 3,000 requests/s for 300 s. One run each, on a machine with a load average near 25; the first two ran at the same time.
The third ran beside three test suites and had its worst window at 6 s; the cause of its p99 was not examined.

| | No history | A base per 256 MiB of log (default) | A base per 64 MiB |
|---|---|---|---|
| p99 of holds, payments | 56.9, 61.5 ms | 57.0, 60.0 ms | 190, 188 ms |
| CPU of controllers | 17.4 s | 19.9 s | 15.3 s |
| CPU of all processes | 425 s | 383 s | 246 s |
| PUTs per second | 486 | 371 | 179 |
| History | | 65 MB in 81 objects, before its second base | 70 MB in 67 objects |
| Longest of three creations at past instants | | 8.5 s, 653 MB | 5.4 s, 418 MB |

The totals of CPU and PUTs differ between runs by far more than the history costs. Its own share is 2.8 µs per request in the controller, or 0.6%, and by computation 0.3 PUTs per second.
A branch of the latest instant took 1.0 s, served after another 1.0 s, and passed the sale's checker. With 20 million rows in 4,099 partitions it took 1.1 s, or 4.0 s when it replayed the whole load, and served after 1.3 s.

Nothing was measured at 400,000 requests/s. Extrapolated, the controller needs 1.1 cores and 29 MB/s each way. Bases are at least one cycle of 15 s apart, so a creation would replay
6 million requests or more: 45 s of CPU time, partly parallel, and 4 GB.

## Mistakes

- The collector ended the log of a removed node with an empty pack. A paused collector did that from an old position, which would have hidden commits. It now verifies the index first.
  A pack that marked lost slots had the same flaw, and was removed: an absent pack says the same.
- After it had discarded the history in a full store, the collector waited for an update of the cluster state, which waited for space. Its writes now give up while the store is full.
- A deleted branch was expected to stop, because its log entries are gone. It went on acknowledging commits, since a ring's first lap creates its entries. Deletion now refuses a branch whose controller works.
- Low space first discarded any history, so a disk with 7 GiB free would have had none. A history below 64 MiB now stays.
- The random seeds once reported a missing pack. A node with an empty log is removed without waiting for the collector, and without a history a stalled reader loses its logs. Both cases are now handled.
