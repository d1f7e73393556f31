# Zones in the built-in store

Subject: Object storage

## Problem

Shard i was on nodes i, i+1 and i+2. That survives a zone only if `--peers` alternates three zones and the count is a multiple of three, and nothing checked it.
While a zone was down, restarting any other node stopped its shards until the zone returned.

## The shard map

| Option | Verdict |
|---|---|
| Sort the nodes by zone, and keep the ring | No order of 44 nodes in three zones works |
| A map in its own Raft group | Needs a second founding protocol, and that group's own placement |
| The founders compute a map, and it is part of the store's ID | Chosen: the rules of `store_id.pml` already keep nodes with different IDs apart |

A store whose ring is already spread keeps it, and its format version. Node i still leads shard i, so a client needs the map only when an endpoint fails. It gets
it from the answer to a probe, as health does. The greedy choice gives each of 44 nodes in three zones at most four replicas.

## Restarting while a zone is down

Let A restart, while B is down and C is up. After a crash no rule is safe: C cannot know whether A and B committed without it just before, and A's disk may be old
([storage-recovery](storage-recovery.md)). A planned stop is different. A stops voting, syncs, and gives C its term and last entry. C keeps them in memory, where they cannot be
rolled back, and gives them to one successor. That run then continues as the old one, also towards B.

The model refuted the first two versions within a minute each:

1. C accepted the handover while it was itself recovering. It could thus adopt the state of a run that another had displaced. Only a voter keeps one now.
2. C had been replaced, and regained its address. A's real successor had recovered without it, so C gave the stale handover to a later run. Nothing in memory
   shows that, so the disk must also name the run that left.

We then believed that only a double fault remained. **That was wrong, and the handover is removed**; `11c9bed9` has the code and `251f9605` the model.
An independent tester (a model) lost 11 of 12 acknowledged writes with one old disk, in 3 of 3 runs:

1. A stops while B and C are up, so both get its handover. Its disk is copied.
2. B is paused. A starts from C's handover, and commits with C.
3. A returns with the copy, C dies and B resumes. B has seen no successor, so it offers its handover too, and A and B elect a leader without those commits.

Each holder enforced "one successor" alone. The model passed, so it did not reach this sequence; its bounds were not examined. One holder per shard, such as a handover only while the third replica is down,
looks sufficient. It needs a model that first finds this counterexample. Until then, a restart during a zone outage waits for that zone or its replacement (`s3server.TestKnownBugRestartedReplicaWaitsForUnreachableOne`).

## Adding and removing nodes: not built

| Option | Obstacle |
|---|---|
| Raft's membership changes | A replica with an old disk has an old membership too, so it would not know whose reports to wait for |
| Freeze the old store, and let a new one import each object at its first use | It is simple to model, but copies all data, and adds two rounds to every new object meanwhile |
| Move one replica as a machine is replaced today | The most promising: `replica_run.pml` already allows two machines for one replica. Runs must then be accepted per shard, not per node. A node must create and drop shards while it runs, and a store needs more shards than nodes |
