# Placement by replaying transactions

Subject: Balancing and autoscaling

## Problem

TPC-C was slower on four nodes than on one in some runs, and the ORM sale slower on 14 than on 4. The intents of real runs showed why:

- Each TPC-C table was a partition group, and the load had scattered them. A link joined two whole ranges, so the only choices were one node or a node per table.
  No candidate moved one warehouse of every table.
- Links ran from the coordinator's range to the others. They could not show that two indexes on one remote node cost one prepare.
- A second of samples finds serial IDs in one or two shards. Splits cut inside a run of 256 IDs, and left children of 17 to 60 KiB with no load.
- A contended link cost 3 ms from 20 locks a second, more than the CPU time of a TPC-C transaction, on any network.

## Options

| Option | Verdict |
|---|---|
| Shard *i* of every group on one node | The IDs of different tables are unrelated, and it does nothing for tenants |
| Split all warm ranges finely in place, and link the children | Tried before: 121 ranges, each too rare to be linked |
| A spanning tree over each transaction's ranges | Sees the shared prepare, but still moves whole ranges |
| **Keep the samples, and replay them for each candidate** | Chosen. It prices any set of parts of ranges. |

A plan divides ranges into segments while it searches, and only boundaries between different owners become splits. The followers of a segment are the intervals
of other ranges in which its transactions outnumber the others three to one, found by the Viterbi algorithm. A transaction costs the square root of its keys on each
remote node. With the number of nodes alone, no single move would gain.

## Results

Closed-loop unit tests with modelled CPU time (`coaccess_test.go`):

| Workload | Nodes per transaction | Plans |
|---|---|---|
| Eight tables by tenant, from one overloaded node to four; 8 or 10,000 tenants | 1.00 | 1 |
| The same, from two tables on each node | 4.00 to 1.00 | 1 |
| Two sharded tables with two indexes each, and a third table; 12 nodes | 2.9; about 5.5 at random | 3 |

Without followers the first two fail, and without regrouping the second. A real TPC-C with 8 warehouses on four nodes ended with seven warehouses whole and an index of
another group cut to match. Its throughput on a quiet machine was not measured.

The ORM sale, autoscaled on separate machines, one ramp to 60,000/s each. The engine changed too, so these are not gains of the allocator alone.

| Code | Result |
|---|---|
| `1b3e16a` | Collapse at 17,000 to 24,000/s, which began in the second of a split for a false burst |
| `d04af4d` | About 50,000/s on 24 or more nodes, with failures at the peak. Up to 34,000/s, seconds without a plan have a p99 below 250 ms, and those with one up to 900 ms. |

Nearly every write uses each range, so a plan stalls all of them. A hot shift raised no burst, because the range of the show's sections was already warm. It waited 1 to 2.4 s for the overload test.
Twenty seconds later one child still had 1.26 cores. The likely cause is the split backoff, which also grew after splits that had helped. It no longer does; the run was not repeated.

## What failed

| Version | Evidence | Change |
|---|---|---|
| Followers may be cut anywhere | Real TPC-C: 40 ranges, many holding the lines of one order | A transaction counts once, and cuts lie between first columns or shards |
| Nine samples are needed for any price | Three small tables were separated in the first report of a load | A t-test, for which three equal samples suffice |
| Only overloaded nodes split ranges | Two tables on each of four nodes are balanced, so nothing moved | Regrouping evaluates all children together, and undoes them if they do not gain |
| An exchange always costs 60 µs | sysbench stayed on one node at a load of 0.7, beside three empty ones. Spread by hand, each had 0.2, so an exchange added 4 to 30 µs. | 15 µs in moves for load; everywhere, it prevented regrouping. Shown in a unit test only. Capping the price at half of the moved load failed: the reward for following was not capped, so all tables moved from node to node. |
| Samples are reported one interval after they begin | Transactions in a lock queue lacked their later keys, and needed a memory of one minute | They are reported when they end |

## Not built

Reverting a plan after which throughput fell. Offered load changes during a ramp, so there is no reference, and the reversal is another stall.
