# Sequences hand out blocks that grow with the rate

Subject: Catalog and schema

Blocks now serve only sequences with `CACHE` above 1. The others have [one allocator](ordered-sequences.md).

## Problem

A counter update is a commit of 30 to 60 ms. One per `nextval` would double the latency of every insert into a
table with a serial key. Users of other systems report both that, and IDs above 2^53 that JavaScript rounds.

## Options

| Option | Commits per value | Drawback |
|---|---|---|
| One counter update per value | 1 | A second storage round in every insert |
| Clock and node ID in one integer | 0 | Exceeds `int4` and 2^53 |
| Fixed blocks of N values per node | 1/N | With N = 1,000, a new table's first IDs on three nodes are 1, 1001 and 2001; at 100,000 inserts/s a block lasts 10 ms, less than its allocation |
| Blocks sized to last 0.5 s, from 1 value, growing at most fourfold | About 2 per second and node | Gaps and disorder proportional to the rate |

These figures are computed, not measured.

## Decision

The last (`internal/sql/table/sequence.go`). From 32 values upward the next block is allocated in the background,
or one request in ten would wait for it. A block expires after 2 s, which bounds how far out of order two nodes
are. If no other node has allocated since, the expired remainder is reused, so a single node leaves no gaps.

On a real cluster the first row of a new table then got ID 2: the statement took a value, was redirected to the
table's owner at its first write, and ran again. So a node without a block first reads the end of the table, which
causes the redirect before a value is taken.

`setval` has to invalidate the blocks of every node, or the usual "load rows, then `setval` to the maximum" gives
duplicate keys. So it rewrites the catalog object with a new counter key. It cannot do that in a separate
transaction, because the caller may hold the catalog lock; the price is that a rollback undoes it.

The counter key is random rather than the OID. OIDs of a rolled-back `CREATE` are reused, but the counter
updates made meanwhile have committed. Each restart leaves one dead counter row of about 25 bytes.

## Order within a session

Blocks gave three wrong answers on four nodes: twelve inserts of one session got IDs out of order; a sequence with
`MAXVALUE 12` ended after nine values, because other nodes held the rest; and a prefetch reset the age of the current block,
so values were 3.2 s out of order. The last is fixed by an expiry time per block.

The session already carries its `currval` to every node, so a node can refuse to go below it. The question is what it does next.

| Option | Cost |
|---|---|
| Allocate a new block | Computed: with sessions on random nodes, all but the newest block are unusable, so nearly every call waits for a commit |
| A fixed residue class per node | 1,000 nodes need a stride of 1,000, which exhausts `int4` after 2 million rows |
| Windows: the counter row describes a range of rows × stride values, and each node takes columns in proportion to its rate | A node skips to the next row, like a Lamport clock, with no allocation |

Windows were built (`sequence_block.go`). One opens only after a session has overtaken a live block, and a node that is alone in
one returns to plain blocks, so a sequence used on one node or rarely has no gaps. Columns have a width because with equal lanes
one bulk insert beside 299 idle nodes would consume 300 values per row.

`go test ./internal/sql/ddl -run Monotonic -v`, in virtual time, with 30 ms per allocation and a call every 40 ms per session:

| Nodes | Sessions | Calls | Calls that waited | Allocations | Values consumed per call |
|---|---|---|---|---|---|
| 4 | 8 | 1,200 | 2.0% | 58 | 2.0 |
| 4 | 100 | 15,000 | 1.7% | 52 | 1.6 |
| 32 | 200 | 30,000 | 2.2% | 451 | 2.0 |

A `currval` from before a restart must not count. It is recognized by lying beyond the counter, or inside the node's own unused values.

## Bounded sequences

Any value that a node holds can be the one that another node lacks, and taking values back needs a message to every node. So near
its end a sequence allocates one value per waiting call, all waiters of a node in one commit. A bulk insert would then take 30 ms per
row; from its ninth wait a statement doubles a surplus, and returns the rest when it ends.

## Many nodes

The table above assumed that allocations of different nodes overlap. They did not: each held the counter's lock until its commit was durable, which
allows about 25 a second. A node needs two to four, so about ten nodes saturate a sequence, and every insert then waits with its locks held.

`TestSequenceServesManyNodes`, in virtual time, one run each. Its clients allow about 2,600 calls a second on 20 nodes, and twice that on 80.

| Allocation | Nodes | Calls in one second | Longest call |
|---|---|---|---|
| Holds the lock until its commit | 20 | 143 | 1,498 ms |
| Passes the lock at its prepare | 20 | 2,122 | 132 ms |
| Runs on the counter's owner (kept) | 80 | 2,669 | 103 ms |

The second still has a round trip under the lock, so by computation it ends near 250 allocations a second, or 80 nodes. It remains as the
path after a failed call.
