# TPC-C and sysbench

Subject: Planning and execution

Both send each statement separately, and neither scaled with nodes.

## TPC-C

| Finding | Change |
|---|---|
| Payments queued on their warehouse's numeric counter | [Escrow for numerics](numeric-counters.md) |
| `w_id`, `d_w_id` and `s_w_id` had a group each, so every transaction spanned all nodes | A prefix that all columns of a table have is ignored |
| The load took 17 CPU-seconds per warehouse | [Multi-row INSERT](long-inserts.md) |
| The consistency check did not finish | [A restart with statistics](planner-statistics.md#queries-that-start-before-their-statistics) |

With 25 clients per warehouse, half of all clients then wait for a district row. A new order locks it `FOR UPDATE` for about 20 statements and a storage
round, which also excludes payments. That is the limit of interactive writers under I1, and gives 2,000 to 2,700 tpmC per warehouse. So the warehouses must grow with the nodes.

On four nodes a new order costs the compute nodes 3.5 ms, against 2.3 ms on one (busy machine). About half of all commits still span nodes: a new order reads `item`, whose
100,000 rows are each too cold for a read copy, and a payment inserts into `history`, which has no key to place it by.

Not built:

- Read copies of a whole range that never changes. They need revocation by range, and a model.
- An addition that is confirmed before the previous additions are durable. It would shorten a payment by a storage round, and amends I1.

On a quiet machine, 32 warehouses on four one-core nodes did 52,100 tpmC with 320 clients and 67,400 with 480 (14 cores, one 15 s run each; 76 and 2 transactions
failed). PostgreSQL did 43,300 on six cores and 16 warehouses, with 2,191 failures. One node and 16 were not reached in that run.

## sysbench

The retries are real overlaps of a 100-row range with another writer, and follow the clients per row: 4% with 128 clients on 2,000,000 rows, and 12% with 256 on 1,200,000.

A quiet machine gave 1,170 per second on one node, 950 to 1,340 on four and 800 to 930 on 16, with up to 1,024 clients; PostgreSQL gave 1,860 on six cores.
The guess was that remote statements cost too much. They do not. On four shared cores, at about 19,000 statements/s:

| Placement | Load of the nodes |
|---|---|
| By the allocator, with an exchange priced at 60 µs | 0.61, 0, 0, 0 |
| By hand, two tables each | 0.17, 0.22, 0.19, 0.16 |
| By the allocator, with 15 µs in moves for load | 0.38, 0.07, 0.17, 0.12 |

The first table to move adds the most exchanges for its load, so a greedy search with the high price never started. The placement is still uneven.

## After these changes

Each workload on 16 cores of one otherwise idle machine, side by side, with one-core nodes. The 15 s runs follow each other on one load, so the first of a cell includes the moves.

| | 1 node | 4 nodes | 16 nodes |
|---|---|---|---|
| tpmC, 24 warehouses; 240 clients on one node, otherwise 400 | 20,500, 21,700 | 43,100, 53,700 | 43,100, 48,100 |
| sysbench per second, 4,000,000 rows; 256 clients on one node, otherwise 512 | 741 | 735, 1,269, 1,430 | 1,079, 1,444, 1,519 |

From four nodes on, TPC-C is near the limit of its 24 warehouses, and 16 nodes were 10% slower. The load took about 110 s.
