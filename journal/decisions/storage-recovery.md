# Restarting a storage replica whose disk may be old

Subject: Object storage

## Problem

Raft assumes that a disk never forgets. If replicas A and B acknowledge a write, A comes back with an old disk and B is
down, then A and C elect a leader without it. `TestTrustDiskServesFromAnOldDisk` reproduces that loss.

## Options

| Option | Verdict |
|---|---|
| Rejoin an empty disk under a new Raft ID | Does not notice an old disk |
| Detect a copy by inode or timestamp | Misses block-level snapshots and a journal cut short by corruption |
| Abstain until caught up with a leader | Deadlocks when all three restart |
| Treat every start as old; take a floor from both other replicas | Chosen |

A and C alone cannot distinguish the case above from one in which the write never happened, so any safe rule must wait for
B. The cost: with one replica down, restarting a second stops the shard until the first returns or is replaced.
`--trust-disk` turns the rule off for one start.

The rule is in `replica/recovery.go`. The recovering replica may vote for a candidate at or above its floor; requiring its
own log to reach the floor would deadlock after a full restart, when only one replica has the best log. It also makes
corruption simple: replay stops at the first bad record, and nobody needs to tell a torn tail from damage.

Votes do not wait for bodies. Elections depend only on metadata, and a body that was deleted by an entry not yet known to
be committed could never be fetched.

The leader must also forget what the old process acknowledged, or it never resends it. etcd's Raft has no call for that;
removing and adding the voter locally does it without an election.

## Failure detection

Raft's randomized timeout cannot be short without false elections. Pings every 20 ms and a fixed order of candidates give
a fast path, and Raft's 400 ms timeout remains for the rest. Slowest PUT, with 10 to 30 ms injected:

| Fault | First version | Now | Change |
|---|---|---|---|
| SIGKILL | 98 to 120 ms | 93 to 105 ms | |
| SIGSTOP | 186 to 198 ms | 182 to 209 ms | |
| One-way cut | 1,050 ms | 195 to 209 ms | A ping says whether its sender hears the recipient |
| Stalled disk | 1,078 ms | 258 ms | A leader that has handed over fails its waiting PUTs |

## Do the tests notice?

Each of these changes to the source made `go test ./internal/s3server` fail: no fsync of the journal; no fsync of
checkpoints and large bodies; reads without ReadIndex; a leader that keeps a restarted follower's progress. Sixty seeds of
`TestManySeeds` (375,000 operations) found no violation. The recovery rule is argued and tested, not model-checked.

## Replication rules of 0.5.0

- A write is acknowledged after two replicas have synced it. All shards of a node share one journal and its fsyncs.
- While the leader and its first follower commit within 20 ms, the third replica's entries travel and are synced with other
  traffic, at most about 60 ms later. After a slower round both followers are served at once for a second.
- A read is answered after the leader has confirmed with a second replica that it still leads. No clock affects a result.
- A listing reads each shard that way, so it is linearizable for each key but is not a snapshot across shards.
- A body of up to 256 KiB travels in its Raft entry and stays where the journal wrote it.
- A larger body goes to the replicas first, apart from pings and entries, and becomes a file. Only its metadata enters the log.
  Once two replicas have it, the third gets as long again, at least 1 s, and otherwise fetches it later.
- A read of a body also asks the next replica after each 200 ms. A node that is cut off from a leader reaches it through another replica.
- A node limits the rate at which it receives such bodies. The limit falls while a commit takes over 20 to 40 ms, to no less than
  32 MiB/s, and rises otherwise. Copies from other replicas go first, then the oldest upload.
- Nodes ping each other every 20 ms. After 100 ms without a response, a closed connection or an fsync that takes 200 ms, another replica takes over.
  A peer that was recently unresponsive gets up to 500 ms, and one that no replica can replace 1 s. Requests in progress fail only after 1 s without a majority.
- A node is slow if an fsync plus a round trip to its nearest replica takes three times as long as on both other replicas, plus 15 ms, for 400 ms.
  It then leads no shard that another can, until it has been below half that limit for 10 s.

A store has an ID, which its directories get once all of its nodes have started. Nodes connect only if they have the same ID and protocol version, and
each is the process that answers at the other's `--peers` address, so connections must work in both directions. A refused node keeps its directory and logs the
cause as `cannot connect to a peer`. A process that has been replaced and regains its address repeats the wait above.

Version 1 has no store ID, so a store's first start on such directories compares their states. It waits, and logs the cause, if two replicas contradict each other or
only one holds the newest applied write. One holder is enough if it has `--trust-disk`, or if another replica is empty. A snapshot replaces a replica that is behind both others.
One old disk can cause that wait too. Do not empty the node that the log names: if its directory is its own, start it once with `--trust-disk`.
