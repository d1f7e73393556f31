# One storage round per commit

Subject: Log, fence and freshness

## Problem

[The head](../bugs/log-and-files/log-has-no-head-object.md) made a commit two serial rounds, with a queue for the second. The worst window of the local spike rose from 75-150 ms
to 224-2,034 ms. A replacement must keep both of its protections, without a clock:

- A machine that is reverted to a memory snapshot, or cloned, acknowledges nothing that is then lost. That needs names that are never deleted.
- The loss of one acknowledged object is repaired or detected. In one round that needs two objects with the records, because evidence without records also results from a crash.

To bypass a slow server while two clones run, the sets of objects that acknowledge a slot must intersect. Together these give two of three reusable names.

## Options

Latencies are p50/p99 of a commit on three logs at equal PUT rates, from a simulation by an independent reviewer (a model), with 10 to 30 ms per request.

| Design | ms | With 1% slow | PUTs per seal | Verdict |
|---|---|---|---|---|
| Slot, then head | 63/82 | 65/106 | 97 | Replaced |
| One ring | 29/34 | 29/71 | | A lost entry loses commits |
| Two of three collected names | 32/37 | 33/61 | | A reverted machine creates them again (`DELETED_RING`) |
| Slot and one ring entry | 32/37 | 33/71 | 128 | Safe, with two copies of each byte. But every slot waits for its entry's server, and is deleted later: 3 writes per slot against 2.125. Not built. |
| Head that holds the records | 41/57 | 43/84 | 1 | Its updates are serial. Not built. |
| Quorum ring, all entries sealed | 32/37 | 33/61 | 97 | At 12 writes/s per node, the seals of a third of the nodes take all writes for 2.7 s |
| Quorum ring, one position sealed | 32/37 | 33/61 | 3 | Kept |

Slots become durable in order, so it is enough to seal the position of the first one that is not stored.

## Design

| Object | Name | Written |
|---|---|---|
| Entry | `xx/ring/NODE/POSITION`, also under `_spare/` and `_spare2/` | Replaced with `If-Match`; never deleted |
| Segment | `xx/log/NODE/K`, or its spare name | Once, with slots 16K to 16K+15 |
| Body of a large slot | `xx/body/NODE/INDEX`, or its spare name | Once, before its entries |
| Head | `xx/head/NODE/0` | In the background, with the count of stored slots; [since 0.6.0](../bugs/log-and-files/reported-count-lost-with-controller.md) also after the first 48 |

An entry is a state (open, sealed or retired) and a slot. A slot's header has its index, the counts of stored and of archived slots, and 64-bit checksums of its predecessor,
of the last archived slot and of its body.

**Write.** Slot n goes to two entries of position n mod 48. A hedge or retry takes the third. The slot is stored once two entries have held it and every earlier slot is stored.
The writer exits if an entry holds anything that it has not sent there. Up to 24 slots are in flight. A position is reused only after the segment of its previous slot is stored.
With 32 positions, a segment that took 25 ms longer than usual would stall a log with a 5 ms interval; 48 leave 105 ms. A slot above 256 KiB takes two rounds, and its body is uploaded once.

**Freshness.** A clone can write identical bytes, so finding its own slot after a 412 tells a writer that the slot is stored, but not that the writer is current. Waiters are therefore released only by
a proof: two entries of position n were unused, and all slots below n are stored. Two successful PUTs of slot n show that, and so do two HEADs. Such checks overlap each other.

**Scan.** A scan starts after the last archived slot that any header names. At each position it reads all three entries, and takes the slot that continues the chain: one with two copies, or else the first with one.
A slot that has replaced another names that one as archived, so the reads need no order and no snapshot. Readers take archived slots from segments, and scan for the rest.

**Seal.** The sealer scans, and seals the three entries of each position that has no majority, with their contents or a further copy of its slot. The first sealed position without a successor is the end.
Every later scan gives the same result, so sealers agree and the cluster state needs no checksum. After a lost race the sealer also seals positions ahead of the writer. A sealer whose GET and PUT
outlast a lap would never win, so it then creates seals under the names of a future segment, at a distance that grows until it overtakes the writer.

**Collection.** Segments and bodies below the truncation point are deleted. Before a node is removed, each of its entries is replaced by a tombstone, which rejects writers and fails scans.
Deleting the entries instead would be safe only for snapshots from after the first lap, and not on MinIO builds that skip `If-Match` for an absent object.

**Outcome lookup.** A minute of a busy log is 750 segments and one scan, where it was 12,000 slots.

**Failure detector.** A slot has been written if an entry of its position holds that index or a higher one. The detector's rules are unchanged.

**Versioned buckets.** Each entry's noncurrent versions are deleted after every 32 PUTs, as the head's were. Up to 31 per entry outlive the node, until a lifecycle rule expires them.

**Upgrade.** The cluster state records each node's log format at its registration, and logs of earlier builds are sealed and read as before. The objects cannot tell the format: an old node
that was paused before its first slot has none (`FORMAT_FROM_OBJECTS` in `spec/log_upgrade.pml`).

## Faults

| Faults | With the head | With the ring |
|---|---|---|
| A reverted or cloned machine | Exits | Exits; its clone may exit too |
| One object of the last slots is lost or corrupt | Detected | Repaired, [since 0.6.0](../bugs/log-and-files/only-copy-of-slot-written-during-seal.md) also for an unacknowledged slot that reached one entry after the other two were sealed |
| An older slot, or the body of a large one, is lost | Detected | Detected |
| One object loses its last update, or a seal | Repaired | Repaired |
| One server or prefix is slow | Stalls the logs whose head it holds | Bypassed; a seal waits for it, as before |
| A lost object and an unreachable server | Detected | Repaired once the server answers |
| Two faults of one slot | [Partly undetected](double-faults-of-the-log.md) | [Partly undetected](double-faults-of-the-log.md), with a shorter window |
| Both copies are deleted | Undetected | Detected, unless the third entry holds the previous lap, or the head has not counted that slot of the first lap yet (0.1 s; 0.5 s under a rate limit). Then as the row above. |

An independent tester (a model) found that the first version lacked two of these rules: one corrupt entry failed every scan, and deleted entries of the first lap looked unused. The head covers that lap.
Creating all entries in advance would too, for 96 PUTs before a node's first commit.

A sealer could proceed with two entries after a timeout. That was rejected, because a lost entry beside an unreachable one would lose a commit silently (`NO_THIRD_ENTRY`).

## Results

`TestMeasureLatencyAndPuts` on four one-core nodes at 30,000 requests/s, on a 32-core machine that ran nothing else; three runs in turn, in ms.

| | Head | Ring | Ring, 1% slow requests | Ring, 3,000 requests/s |
|---|---|---|---|---|
| Commit on one node, p50 | 72, 69, 68 | 36, 35, 34 | 37, 36, 35 | 36, 36, 36 |
| Its p99 | 168, 95, 97 | 60, 49, 45 | 75, 70, 70 | 50, 50, 50 |
| Commit on three nodes, p99 | 167, 109, 105 | 76, 67, 60 | 106, 83, 102 | 52, 52, 52 |
| Point read, p50 | 41, 38, 39 | 36, 35, 34 | 38, 36, 35 | 32, 32, 32 |
| PUT/s | 946 | 1,600 | 1,590 | 487 |

A busy log's reads wait for its next slot, and so for the slower of two PUTs. Three PUTs at once would save about 4 ms and most of the slow tail, for a fourth copy of each byte; that was not tried.

| What the tests corrected | Before | After |
|---|---|---|
| A bypassed PUT runs on, so that its ETag becomes known. Its latency then postponed all hedges, until such samples were capped. p99 with 8 of 64 slow prefixes: | 117 ms | 57 ms |
| Under a rate limit, the slots behind a refused one competed with its retries. They now wait. p99 at 60 requests/s: | 105 ms | 67 ms |

The seal of a busy, live writer takes 180 to 260 ms in virtual time, against about 110 ms with the head, because it must read before it can win a race.

S2 leaves 45% of the on-sale's slots. Zstandard would leave 36% for five times the CPU time, and 29% of a whole segment. Neither is used.

## Model

`spec/ring.pml` has two positions. Its configurations add reads in any order, other sealers, a reader of a live log, segments of two slots, freshness, a large slot, and progress with the detector's probe.
They are not combined. Progress means that no finite run ends with a blocked writer or sealer; that a sealer overtakes an endless writer is tested, not modelled. Checksums are taken to be unique.

The first version tracked each writer's slots and votes, and did not finish in 280 s. Acknowledging each slot at the earliest possible step covers the same runs in 2.1 million states.

## What 1,000 nodes would need

A slot costs 2.125 writes, its segment's deletion included. At the longest regular interval, 50 ms, 1,000 busy logs make 42,500 writes a second, which is 13 partitions of an S3 bucket.
Within one partition's 3,500, the interval would be 610 ms. No protocol with a log per node avoids that: one PUT per slot would still take 290 ms.

So about 16 nodes must share a ring. One member would batch the records of all, for one more network round trip. Fencing a member becomes a record in the shared log, and only a failed batcher
needs a seal, which stalls its whole group. This is neither modelled nor built.
