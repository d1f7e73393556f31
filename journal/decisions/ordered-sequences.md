# One allocator keeps sequences in order

Subject: Catalog and schema

## Problem

Found by an independent tester (a model). With [a block per node](sequence-blocks.md), transactions that never overlapped got IDs out of order.
`ORDER BY id DESC LIMIT 1` was not the latest row, and a consumer that polled `id > last_id` missed 17 to 23 of 100 rows on four nodes.

## Options

Order under any clock needs a message after the request has arrived, so one node must hand out the values. It reserves them ahead in the
counter's row. The hard part is a sealed allocator that keeps answering with values below its successor's. These costs are computed, not measured.

| Protection | Cost |
|---|---|
| The allocator proves its freshness before it replies | A storage round in every insert |
| It is a participant of each transaction | A prepare per insert on one node, and no insert commits on one node |
| Each batch is a transaction, on which the inserts have a commit dependency | The allocator's slowest slots delay every insert, and its death leaves them all in doubt. An interactive `INSERT` waits a storage round for its reply. |
| The successor first makes every live node aware of the seal (kept) | One read of the cluster state and one call to each node per tenure. A new allocator waits while any node is unreachable. |

The plan was to overlap a proof with the commit. The last option needs none: a live caller discards the replies of a sealed node, and a sealed caller cannot
commit. `spec/sequence.pml` is the model, and `txn/tenure.go` the mechanism, which knows nothing of sequences.

The announcement first waited for the first call. An independent tester (a model) moved an idle allocator and then paused the controllers and an unrelated node: no insert
committed in 7 s, against 126 with blocks. The owner now announces itself within 250 ms of the acquisition. A call waits 200 ms for that and is then repeated; with
one wait of 1.5 s, a request that reached the successor late took 2.3 s.

One allocator serves all sequences, because the cost is per message. A node has one call in flight, and the next carries all that arrived meanwhile. A `nextval` thus waits one to
two round trips. At 3 ms, 50 nodes send at most 17,000 calls a second at any load. Beyond about 150 nodes that reaches the packet rate of a test
machine, and calls then get slower and larger. A call that needs a reservation travels alone, so that it delays no other sequence.

## Memory snapshots

An allocator whose machine is reverted would repeat values, and other nodes would commit them.

| Option | Result |
|---|---|
| A slot after each call, pings that let a revert break the connections, and a freshness proof for each new connection | Built first, and removed. It missed a snapshot younger than one ping of 250 ms, and a revert before the slot. |
| A call counter that callers echo | A caller that has been idle since the snapshot sees nothing wrong |
| A durable record per call | A serial storage round in every insert, or the commit dependency above |
| A round trip on one fixed connection to a peer | Relies on TCP and TLS. A reverted machine can take the retransmitted reply to its lost round for its own. |
| A second node, the guard, stores a digest of all results (kept) | One more round trip per batch, also on the allocator's node |

`spec/sequence_revert.pml` is the model, and `txn/procedure/guard.go` the mechanism. A counter in place of the digest would have the fault of the fixed connection.
While only its own node calls, the allocator needs no guard, because only one copy of it can write the next slot. So a single node pays nothing.
The first other caller becomes the guard, and that call waits for one slot, which fences the snapshots that know of no guard.

A guard that is silent for 500 ms is given up together with all reservations. Confirming by a slot instead is not safe: a reverted machine's connection looks slow, and its log may not have moved.
Waiting for the guard's seal would keep the order under both faults, but a cut between two live nodes would stop every insert. So after a lost guard *and* a revert, values are distinct but can be out of order.

Four further paths repeated values, and the first analysis had missed them:

- `ALTER SEQUENCE` on a reverted allocator wrote its stale position to the counter. That now passes the guard too.
- `SELECT nextval(...)` wrote no slot, so a reverted *caller* could commit the same value of a block again, also with `CACHE`. Such a commit now waits for a slot in place of a freshness proof.
- A reverted caller could repeat its return of unused values after another node had taken exactly those. A return must now leave a part of the last grant.
- A reverted caller could continue a statement differently, and use the values that it had returned. The return now follows a slot of the caller, usually that of its commit.
  Meanwhile a statement on that node takes the values over, after one call has shown that they are still the latest. Waiting for the slot would have cost each `INSERT ... SELECT` a storage round.

One client in the simulator, in virtual time; means of 400 statements:

| Statement | Before | With the guard |
|---|---|---|
| A write with `nextval`, on another node | 32.1 ms | 35.4 ms |
| The same on the allocator's node | 28.9 ms | 31.7 ms |
| `SELECT nextval(...)`, with witnesses | 11.3 ms | 35.2 ms |

The 64 holders of a contended row, in the test below, commit 634 transactions (one run). The allocator sends one more message per round trip at any load. The figures in the later sections precede the guard.

## Contended rows

A round trip under a hot row's lock would limit the row to 200 to 400 transactions a second. Taking the value when the request arrives avoids that, but then a ledger
that is written under its account's lock is not in the order of its IDs. That is the same wrong answer again, so it was rejected.

Instead a call takes extra values for the transactions that were already queued when it was sent, and the node hands them out in order. They are invalid
for a transaction once a lock holder from another coordinator has passed through one of its shards, or it has called another node. Unused ones are gaps.
In `TestHoldersOfContendedRowShareCallsToAllocator`, in virtual time with a round trip of 12 ms, 64 clients commit 612 transactions with this and 132 without.

## Statements with many rows

A `VALUES` list takes its exact count in one call. From its fifth value, any other statement takes three times as many as it has used, up to 65,536, and returns the rest when it ends. That leaves no gap unless another has taken a value
meanwhile. A million rows need 27 calls. On the allocator's own node each value is taken under a mutex, with no surplus.
A lock request [ends the surplus](../bugs/sequences/sequence-surplus-outlasts-lock.md).

## Measured cost

Four two-core nodes over loopback, with 10 to 30 ms of storage latency. Both builds ran at the same time on an overloaded machine, so small differences mean little.

| Workload | Blocks (`f32a0160`) | Allocator |
|---|---|---|
| Outbox rows delivered of 100, five runs | 75 to 83 | 100 |
| One client's insert, six medians of 60 | 50 to 53 ms | 55 to 57 ms |
| The same after 2.2 s of idleness, six medians of 5 | 94 to 110 ms | 48 to 62 ms |
| `VALUES` with 100 rows | 50 to 56 ms | 55 to 60 ms |
| `COPY` of a million rows, six runs | 2.8 to 3.7 s | 2.3 to 2.9 s |
| Default on-sale, which has no sequence, at 1,500/s: p50, p99, CPU per request | 86 ms, 197 ms, 732 µs | 83 ms, 189 ms, 705 µs |
| ORM on-sale at 1,500/s, default placement | 68 ms, 133 ms, 1,033 µs | 68 ms, 154 ms, 1,019 µs |
| ORM on-sale at 3,000/s, with the allocator moved to another node; 5% of commits on several nodes | 66 ms, 144 ms, 642 µs | 66 ms, 143 ms, 790 µs |
| The same with 30% | 67 ms, 203 ms, 744 µs | 72 ms, 149 ms, 842 µs |

The last two rows pair runs by the placement that they happened to get, so those runs were not simultaneous. At that rate over loopback nearly every call travels alone.

In the simulator, 6,000 clients on 50 nodes with a mean round trip of 3.5 ms selected three values each: 147,000 requests/s with a p50 of 40.3 ms, against 153,000 and 38.9 ms
with `CACHE 2` (one run). CPU time and packets are free there, and the calls overlap the read's freshness proof, so this shows only that no queue forms. Nothing has run on separate machines.

## Wrong guess

The slot that follows a call seemed free, since nobody waits for it. Started at once, it made an insert on the allocator's node take 68 ms in place of 52: the caller's prepare arrived just too late for it.

## Not built

- One call for all sequences of a request. A request with three makes three in series.
- Handing the reservation over in a planned move, which would leave no gap.
- A redirect after a value below 65,536. It would leave a gap among a table's first IDs, so those inserts commit from whichever node received them. Above that, it [skips the value](../bugs/sequences/serial-inserts-skip-values.md).
