# Uncontended inserts skip 40% of a serial key's values

Found by an independent tester (a model). On three nodes, 600 single-row inserts of one session, from the ID 1,000,000, skipped about 400 values. 0.5.0 had it too.

**Cause.** The proxy cannot predict the node of a key that the statement takes from a sequence. The first node took a value and redirected the request to that key's owner, which took another.
Only values below 65,536 or near the sequence's end prevented the redirect. In the simulator, 1,920 inserts had 1,267 redirects and skipped 1,267 values.

**Tried and undone.** In 69c7f40b, every value of a sequence with `CACHE 1` prevented the redirect. A transaction without a predicted node that called `nextval` before it used a key then committed from the node that received it.
The first measurements, below, made that look affordable. Their hot rows were not saturated, and an independent tester (a model) then found that it [halves a sale](nextval-first-halves-hot-row-throughput.md).

| Workload on three nodes, two runs each | Before | After |
|---|---|---|
| Simulator, mean latency of an insert, 1 client | 35 ms | 34 ms |
| The same with 32 clients | 54 ms | 52 ms |
| Simulator, a function that calls `nextval` and then updates one of three rows by a computed key, 32 clients | 54 to 56 ms | 58 ms |
| `pgbench` with 128 clients on an overloaded machine: CPU time of all processes per insert | 270 and 302 µs | 367 and 356 µs |
| The same: inserts per second | 3,491 and 3,106 | 3,184 and 3,033 |
| The same: values skipped by 19,200 inserts | 12,778 and 12,781 | 0 |

**Not built.** Passing the value on with the redirect would keep the commit on one node, but the second run can wait for a lock whose holder has a later value, which
[breaks their order](server-retry-leaves-gaps-in-gapless-sequence.md). Preventing the redirect only for a sequence that selects the shard would leave the gaps in other serial columns.

**Open.** No value repeats, and PostgreSQL promises no gapless values either, so the gaps are the smaller bug. A `serial` column is exhausted about 1.7 times as fast on three nodes.

**Test.** `proxy.TestKnownBugRedirectedInsertsSkipSerialValues`.
