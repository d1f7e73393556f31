# Claims in an unindexed order, and ranges that reject most rows

Subject: Locks and commits

**Problem.** `ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED` on 50,000 rows took 285 ms: the coordinator read an index, fetched every row and sorted them all. It could not bound the sort,
because any candidate may be locked by the time it is tried. `ORDER BY random()` did the same. The owner tests those rows in 7.6 ms.

**Design.** The owners select a few rows, and the scan runs again with 8 times as many if the consumer needs more (switch `PartialSorts`).

- For plain sort keys, each batch returns its first `LIMIT` + 128 rows. Only that many of all batches are emitted. This needs an index that holds all keys, and conditions that the owner can test.
- For a random order, a condition accepts the keys whose seeded hash lies in an interval. Disjoint intervals, each shuffled, give a uniform order of all rows. It is an ordinary key condition,
  so it works before a fetch, and a query without locks conflicts only with writes to its sample. Reservoir sampling would not narrow the conflicts, and was not built.

The wrong guess was that the sort was the whole cost. Any index with a bound was preferred to the table without an estimate, although a fetch costs about 16 rows of a filtered scan.
A sorted claim now scans the primary index if that has at most 250,000 rows, and at most 16 for each entry.

So does a range with one bound whose other conditions need a fetch, such as a booking's `starts_at < $1 AND ends_at > $2`. Its index span conflicted with every earlier booking of the court,
whereas the owner of the table tests all conditions. A predicate now keeps its conditions up to 4,096 matches instead of 64, or that scan would conflict with the whole table.

Transactions/s of pgbench with 64 clients on `spate dev`: four nodes of 2 cores, each table and index on another node. Single runs of 4 s (bookings: 15 s) on a fully loaded machine with 32 cores.

| Script | Before | Only the choice of the primary index | All | PostgreSQL 18 on 2 cores | On all cores, 2 to 3 s |
|---|---|---|---|---|---|
| Unindexed order, 50,000 rows | 2.8 | 12.9 | 61 | 45 | 530 |
| Random order, `SKIP LOCKED`, 20,000 rows | 22 | 25 | 414, 411 | 127 | 1,561 |
| Random order, no lock | 19 | | 209, 233 | 351 | 3,387 |
| Bookings of 4 courts, from an empty table | 74 | 195, 510 | | | 590, serializable |

The claimed rows equalled the commits, and no bookings overlapped. The limit of 4,096 came after these runs.

**Open.**

- A `SKIP LOCKED` scan holds its shard's latch, so one partition uses one core: 16 ms for the first script.
- Bookings use the index until statistics show the table's growth, which probably explains the two figures. A court with under a sixteenth of the table keeps its conflicts.
  The general design would read the index, but validate the conditions on the table.
- Claims with an `OR`, an expression or a join still sort all candidates, unless their order is random and they have one table.
