# Escrow for numerics

Subject: Planning and execution

## Problem

TPC-C did 12,000 tpmC on 8 warehouses with the node mostly idle, and a payment took 244 ms. Each payment runs `SET w_ytd = w_ytd + $1` on a
`numeric(12, 2)`. Escrow applied only to integers, so payments of one warehouse committed once per storage round. A show's revenue has the same form.

## Options

| Option | Why not |
|---|---|
| Deltas in decimal text | Memtables, compaction and escrow add without the schema, and would each need decimal arithmetic |
| Convert the stored tables at the upgrade | Rewrites every table with a price |
| Store `numeric(p, s)` as an integer count of 10^-s, and read both forms | Chosen |

The storage layers did not change. An addition to a field that is still text gets `NeedsLock`, and the locked update writes the integer form.
So do NaN, a value beyond 64 bits, and an amount or bound with more fraction digits than the column, which needs rounding. `numeric` without a scale has
no unit. Secondary indexes keep the text, because the backfill of a unique index compares entries bytewise.

## Result

One node, 8 warehouses, four shared cores, one 15 s run each: 12,200 tpmC with 80 clients before, and 16,700 with 100 after, on a machine that was then
more than twice as busy. A payment took 110 ms. [tpcc-and-sysbench](tpcc-and-sysbench.md) has what limits it now.
