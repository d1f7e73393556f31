# TPC-C and sysbench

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
