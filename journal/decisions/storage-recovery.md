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
