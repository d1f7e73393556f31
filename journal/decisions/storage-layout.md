# Where the stand-in keeps bodies

Subject: Object storage

## Problem

The stand-in sees up to 40,000 PUT/s of 0.1 to 100 KB that die a minute later, and files of up to 64 MB that live long
and are read in 16 KB ranges. Its CPU time counts against the database, and a large upload must not delay a commit.

## Options

Only the last was built; the others were rejected by counting writes and rounds.

| Option | Disk writes per byte and replica | Sequential fsyncs per small PUT | Objection |
|---|---|---|---|
| Raft log, then a file per object | 2 | 1 | A create and an unlink per log slot; a 64 MB entry blocks its shard |
| Raft log and state in Pebble | 3 or more | 1 | Compacts data that is about to be deleted |
| Upload every body, then replicate the metadata | 1 | 2 | Doubles the real latency of a commit |
| Small bodies stay in the Raft journal, large ones are uploaded first | 1 | 1 | Needs its own space reclamation |

With a 64 MiB PUT every second, p99 of 800 small PUT/s went from 34 to 38 ms (35 to 40 ms in a later run).

Log objects die together, so most segments empty by themselves. With 1% of objects kept for good, 1,400 MiB of writes
left 250 to 440 MiB on disk (`TestSteadyState`).

## Decisions that followed

- **One shard per node.** More shards would spread a dead node's load further, but would shrink batches. The client picks its
  endpoint by the same hash, so a request normally arrives at its leader.
- **Snapshots hold only metadata.** Bodies are fetched afterwards, by the mechanism that repairs corruption. Installing a
  snapshot must keep the bodies of unapplied entries: the sender may lack them too, and they may be the last copies.
- **Uploads expire by epoch, not by age.** A node that pauses between upload and proposal could otherwise commit an
  object whose files were collected. The epoch advances through the log, so the replica that deletes a file and the state
  machine that refuses its entry agree.
- **Segments are reused.** Writing 6 KB and syncing cost 390 to 405 µs of CPU when appending, 310 to 425 µs after `fallocate`,
  and 220 to 230 µs when overwriting (0.9 to 1.1, 0.8 to 1.2 and 0.55 ms of wall time). That is a separate microbenchmark;
  `TestCost` is too short to reach reuse.

## What failed

- Closing a node did not wait for body writes, which then used a closed directory. The random fault test found it.
- Transfers were cancelled when a peer was declared dead. On an overloaded machine that happens for a moment every few
  seconds, so a long one might never finish. They now end only when the connection does.
