# Sequences hand out blocks that grow with the rate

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
