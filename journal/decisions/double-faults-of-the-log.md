# Two faults of one log slot

Subject: Log, fence and freshness

## Problem

[The ring](quorum-ring.md) repairs any one fault. Three pairs of faults made recovery omit acknowledged commits without an error, unless the node's own heartbeat had counted
the slot before the seal began. Was that a regression from the head of 0.4.0, and what can be detected without a second round?

## What the head did

Each pair was run against the `wal` package of 0.4.0, on the in-memory store. The ring's journal entry had claimed that the head detects a lost slot beside a clone. That was wrong.

| Faults | Head of 0.4.0 | Ring, before | Ring, now |
|---|---|---|---|
| Both writes of the last slot are undone (slot and head; two entries) | Undetected | Detected by the node's heartbeat | Detected by any count |
| The writer's PUTs replace two seals (slot and head; two entries) | Undetected: acknowledged after the seal | Undetected | Reported by any count |
| The sealer's PUTs replace both objects | Undetected: 3 acknowledged, end 2 | Undetected | Detected or reported by any count |
| A slot or copy is deleted, and a clone writes that slot | Undetected: the clone's slot is replayed | Undetected, even if a later header counted the slot | Detected by a later header; by a count or a corrupt entry unless the clone has two copies |
| An update is undone (head; entry) beside a clone | Undetected if the slot had its spare name, else repaired | As above | As above |

The head detected one pair that the ring needs a count for: two faults that spare the head, such as the loss of both names of a slot. It had one copy of each slot, so one loss already stopped its recovery.

## Design

A *count* is the number of durable slots, as another process has seen it. No commit waits for any of this. `spec/double_fault.pml` came first.

- Each reply to a proxy already had the count. A proxy's heartbeat now passes on those of all nodes, including fenced ones. It leaves at once when a connection is refused.
- A participant's vote has the count, since no proxy hears from it. The coordinator's heartbeat passes it on once that node is disconnected, suspected or fenced. For all peers it would be 900,000 counts a second at 300 nodes.
- The heartbeat of a fenced node counts too.
- The controller compares the end with the counts again in the update that records it. Below a count the node stays `SEALING`, and putting the objects back continues the recovery.
- A count that arrives later is logged as `object storage has lost acknowledged commits`, and `spate health` is degraded for the rest of that controller's term.
- Two versions with one copy each stop a scan if the slot is known to have been stored, or the third entry is corrupt. A seal fails if a later header counts another version than the log has.

## Rejected

None of these was built.

| Option | Why |
|---|---|
| The seal waits for the count of every proxy | Each failover would wait for the slowest proxy, and a dead one gives none. |
| A late count stops the recovery | Votes and outcome lookups have used the recorded end, so restoring the objects could not change it. Stopping would only make the remaining data unavailable. |
| Stop at every position with two single copies | Two live clones usually leave exactly that, with nothing acknowledged (`EVERY_CONTEST_STOPS`). One fault would need an operator. |
| A checksum beside each count | It would expose a clone that fills a lost copy, for 9 bytes in each reply and a checksum in the cluster state. That takes a loss in the very position at which the clone resumes, and an original that writes no later slot. |
| Checkpoints and history copies as evidence | The recorded checkpoint already was. Both trail a heartbeat by seconds. |
| Seal the entries one after another | Two skipped conditions still replace both copies, and a seal takes three times as long. |

## What remains

Since 0.6.0 [the head keeps the count](../bugs/log-and-files/reported-count-lost-with-controller.md), so the following also needs a node that ends within 0.25 s of the commit.

If no process that knows the count reaches the active controller before the node is removed, the objects equal those of a crash before the commit (`WITHOUT_ANY_COUNT`). That takes the loss of the node and
of the proxy within 250 ms of the acknowledgement, or of both and the controller, beside two faults of the store. A count does not tell versions apart, so beside a clone it must arrive before the seal, and
the clone must not have two copies (`CLONE_WITH_MAJORITY`). `internal/engine/wal/double_fault_test.go` and `internal/sim/undone_slot_test.go` show both sides of each boundary.

## What a protocol can detect

| The store undoes | Detectable |
|---|---|
| Every write of a commit | By no protocol, as proved below |
| Both copies of the slot, and nothing else | Yes, by acknowledging only after the head is stored, at double the commit latency. Spate does not, so this known issue is a trade-off. |

This entry at first cited the proof for both cases. An independent tester (a model) found that it covers only the first: two lost copies are all of a commit's writes only because this protocol waits for no other.

**Claim.** For any protocol whose only durable state is the store, there is a run in which the store undoes every write of one commit, the processes end, and recovery omits that commit without an error.

**Proof.** Take a run A in which a commit is acknowledged at time t, and let S be the store's contents when its request arrived. By t the protocol has made a finite set W of writes since S, whatever they are: entries, a head,
copies or counts. In A, the store now undoes W and every process ends. In run B, the store is correct, and every process ends when the request arrives. Both leave exactly S and no process. B has only crashes, so its recovery must
succeed, and cannot have a commit that it has never seen. Recovery is a function of the store's contents, so it does the same in A. The known-bug test asserts that equality of the objects, byte for byte.

So a protocol can choose only two things: how many writes W has, and how soon after t it adds more. The window of 0.25 s is the second. Closing it moves the update of the head into W. That detects the loss of the two copies, and leaves the silent loss only for a store that undoes the head too.

| Acknowledgement waits for | Writes in W | p50 and p99 of a record, ms | With 1% of requests at 500 ms | PUTs | Two entries undone | All of W undone |
|---|---|---|---|---|---|---|
| Two entries (kept) | 2 | 27, 34 | 28, 59 | 21,964 | Omitted | Omitted |
| Two entries, then the head | 3 | 57, 81 | 58, 95 | 24,305 | Recovery stops; the commit is gone all the same | Omitted |
| Three entries | 3 | 28, 34 | The log stalled | 32,462 | Not run; one copy remains | Not run; the proof applies |

Both alternatives were built as prototypes of `wal.Log`, and ran 30,000 records in virtual time, with 10 to 30 ms per request. The third stalled because the client bypasses a slow server; it would need the head
as a fallback, and at the same PUT rate a slot interval of 82 ms for 57 ms in a large cluster. Neither was kept:

- The head saves no commit. It reports the loss only if the store spares it, and a store that loses its latest writes loses the head's update first, since that is the latest.
- Every commit would wait for the one server of the head, which took [210 to 416 ms](../bugs/log-and-files/log-has-no-head-object.md#cost) when that was slow, and for a second round, which raised the worst window of a spike to 2 s.
  That breaks promises which hold on a correct store, for a report about an incorrect one.
- 0.4.0 was not stronger by this measure. Its W was a slot and the head, so two undone writes lost a commit there too, and one stopped its recovery.

The promised fault, the loss of one storage replica, is far from this boundary. On the built-in store the two entries are in different shards, and each is synced on two replicas before it counts.
Against a store that undoes every write, only state outside it would help, such as a client that keeps its acknowledged positions. PostgreSQL has the same limit with a disk that undoes a synced write.
