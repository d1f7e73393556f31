# Only the slots recorded how far a log had advanced

Both losses were documented limits, and an independent tester (a model) reproduced the second.

- A compute machine that was reverted to a memory snapshot, with a stopped clock, wrote to slot names that had been collected, and acknowledged those commits.
- If the store lost a log's last slots, and no controller knew of them, recovery took the gap for the end.

A lost last slot left the same objects as a crash before its PUT, and a collected name looked like an unused one.

## Fix

Each log has a head object. The writer counts its stored slots there, with `If-Match`, before anything that depends on them leaves the node.
The sealer writes its seals, which stop the writer, and then marks the head, also with `If-Match`. A slot is collected only after
one of those two updates, so a reverted writer has a stale ETag. No clock takes part. `spec/head.pml` came first, and two of its variants are the old protocol.

The head alone was not enough:

| Case | Rule |
|---|---|
| The store loses the head's last update. Ending the log at the head would drop acknowledged slots. | Slots beyond the head belong to the log. |
| The reverted writer's slot 5 is rejected, but its slot 6 was already in flight. Replay would apply it after the other history's slot 5. | Each slot holds its predecessor's checksum, and the log ends where that chain does. |
| An acknowledged slot is under its spare name, and the reverted writer fills the first name. Readers preferred that one, so the commit was lost although the writer acknowledged nothing. | Readers check the chain, and take the version that leads to the head. |

The check of the cluster state after a gap of 5 s on the clock is gone. A seal, and the collector, list a log (128 requests) only if it has no current head: it is of
format 4 or earlier, never had a durable slot, or the store has lost the head. Backups hold rows, not logs, and are unchanged.

## Rejected

None of these was built.

| Design | Why |
|---|---|
| Write the head beside the slot | After a crash, the head can count a slot that never arrived. That cannot be told from a loss (`NO_SLOT_BEFORE_HEAD`), so recovery must either stop after ordinary crashes or ignore real losses. |
| Read a fence beside the slot | The collector can delete the name between the read and the PUT. |
| The same head, with a copy of the slots in flight | Saves a round. But every byte is uploaded twice, serially, so large slots need the other protocol as well. |
| A new marker object after each slot | No queueing, but markers must be collected, and a reverted writer creates them again. |
| A ring of 24 heads, one update per slot | Safe, and saves the wait for the running update, half a round. It doubles the PUTs of a busy log, a seal must mark all 24, and every log waits for the slowest server. |
| Two of three heads | Tolerates a slow server, for two or three times the head's PUTs. |
| Placeholders filled with `If-Match` | Covers only the revert. |
| Stop recovery when a head is absent | One lost object without any data would make partitions unavailable, and no copy of it exists to put back. |

Amazon S3 documents a write rate for each prefix and none for a key, so the heads are spread over the 64 prefixes. It may answer 409 to concurrent conditional
writes of a key, such as a hedge; the client retries with the same ETag, and reads the head back after a 412. This has not run against Amazon S3.
A store that allows one write a second to a key is unusable.

## Cost

| | Before | After |
|---|---|---|
| Record on a busy log, built-in store with 10 to 30 ms (`TestLogLatencyPerFault`, one run), p50 and p99 | 30 and 44 ms | 64 and 91 ms |
| The same, if the server of the head is 80 ms slower | 31 and 46 ms | 210 and 305 ms |
| The same, if its fsync takes 100 ms | 32 and 123 ms | 416 and 637 ms |
| p99.67 with 1% of slow requests, virtual time | 59 ms | 102 ms |
| PUT/s of all logs, 60 nodes; upper bound | 3,750; 6,000 | 6,800; 12,000 |

The built-in store has since learned to [avoid a slow server](../object-storage/slow-storage-node-stalls-commits.md), which removes the cost of the second and third rows.

At first a read without witnesses paid the same, and 2,500 serial queries exceeded a test's timeout. Under a lease it only reads the head, which must be unsealed and
one that the process wrote (`wal.HeadWitness`). That takes one round; the first read after 300 ms without any takes two.

A row that is locked across a log write commits half as often. A seal takes one more request, or up to four if
its writer is alive, in place of the listing. Failure detection keeps its thresholds: a stall is the age of one request, not of a slot with its head.
The first version sealed a healthy node whose head was on a server that did not answer for 10 s. The controller now reads the head of a stalled log, and blames
storage if that fails too (`TestSlowServersOfOneLogGetNoNodeReplaced`); the node's partitions wait for that server.
Each ended node leaves one more object of 21 bytes.

## What remains

If the store loses a log's last slots and also their updates of the head, the objects are exactly those of an earlier moment. No client without durable state of its own
can detect that; see [unsafe stores](../object-storage/store-faults-that-no-client-sees.md).

## Tests

`TestRevertedNodeAcknowledgesNothingBelowItsSeal` and `TestLostSlotsStopRecoveryUntilTheyAreRestored` in the simulator, and `internal/engine/wal/head_test.go`.
