# One allocator keeps sequences in order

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

One allocator serves all sequences, because the cost is per message. A node has one call in flight, and the next carries all that arrived meanwhile. A `nextval` thus waits one to
two round trips. At 3 ms, 50 nodes send at most 17,000 calls a second at any load. Beyond about 150 nodes that reaches the packet rate of a test
machine, and calls then get slower and larger. A call that needs a reservation travels alone, so that it delays no other sequence.

## Memory snapshots

An allocator whose machine is reverted would repeat values, and other nodes would commit them. Only a durable record per call could rule that out. Instead, each call
starts a slot for which nobody waits, callers ping the allocator so that a revert breaks their connections, and the first call of a connection waits for a freshness proof.
That leaves a snapshot younger than one ping, and a revert before the slot is sent.

## Contended rows

A round trip under a hot row's lock would limit the row to 200 to 400 transactions a second. Taking the value when the request arrives avoids that, but then a ledger
that is written under its account's lock is not in the order of its IDs. That is the same wrong answer again, so it was rejected.

Instead a call takes extra values for the transactions that were already queued when it was sent, and the node hands them out in order. They are invalid
for a transaction once a lock holder from another coordinator has passed through one of its shards, or it has called another node. Unused ones are gaps.

## Statements with many rows

From its fifth value a statement takes three times as many as it has used, up to 65,536, and returns the rest when it ends. That leaves no gap unless another has taken a value
meanwhile. A million rows need 27 calls. On the allocator's own node each value is taken under a mutex, with no surplus.
