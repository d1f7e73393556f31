# Why the ORM's on-sale did not scale

Subject: Benchmarks and spikes

## Problem

On separate machines it held 11,000 requests/s on four nodes, had a p99 of seconds on 14, and collapsed on 22 with seven cores busy.

## Method

A build that delays each message by 1.5 ms and logs every call, wait and retry, on eight nodes at 2,500 requests/s. The machine was busy, so only counts
mean anything.

## Cause

One line of the waits: 35 a second for the lock of a sequence's counter, 14 ms each, at a rate at which nothing else queued. Allocations grow with the number
of nodes, not with the load, and ten nodes saturate a counter ([sequence-blocks](sequence-blocks.md#many-nodes)).

The suspects had been the sweep, the report, the show's counter and cascading aborts. Together they caused fewer than five retries a second.

## Round trips

Sequential calls of a hold before its prepare. Each row is the count of one kind of call in the trace, so it is that change's own gain.

| Change | Calls removed |
|---|---|
| The search for unlocked rows sets the home route, so a hold runs on its section's node | 2.9, and 0.9 added for the customer's index |
| A row that the transaction has locked is not read again | 1.1 |
| The counter's delta travels with the prepare | 1.0, also for a release; 2.6 for a sweep |
| Larger batches of candidates for `SKIP LOCKED` | 0.7 |

In all, 8.4 became 3.0 to 3.3 (on four and five nodes). The floor with this placement is three: the customer's holds, the candidates, their locks. A payment and a
release make one call. [Colocated entries](colocated-entries.md) halve the participants.

A buffered delta would cost every request for a sold-out counter a prepare and an abort. So a coordinator that gets any other result than "applied" waits for that
row's results for 2 s.

## The hot show's node

A fifth of all requests use one row, which cannot be split. Its readers woke eight times each, mostly for deadlock probes, although they hold no lock. Without
those probes the first trace's 2.9 waits per read became 1.1 at twice the rate. Each also read its section from another node, 15 times a second per row at most, just
below the threshold for a read copy. That threshold is now 4 in an index without recent revocations; its gain was not measured by itself.

On separate machines, at about 20,000 requests/s under overload, that node then spent 20% of its time summing deltas and 32% waiting for the mutex meanwhile. A reader
passes every delta that committed during its wait, so the cost is the product of the read rate, the write rate and the backlog. Now transactions that start with one contended
row share a read every 4 ms, and take its snapshot. In `TestReadersOfBusyCounterShareTheirWaits` that left 900 waits for 6,008 reads, against 7,355 for 6,669. The
closed loop is 10% slower there, where CPU time is free: a reader waits for the next shared read, and for more writers.

## Moves

A write uses five or six partitions, so each move meets many. In a local ramp the most frequent retry, 8 a second for holds, was a buffered write at a partition
acquired after the transaction began. That included writers which had already waited for the move and locked their rows at the new owner. The test is now against the time
of buffering. Such a retry also counted as a conflict, and two of them made a transaction take range locks; it no longer counts. Neither gain was measured.

## Loading

A large `COPY` kept one span per index as the bounds of its spilled keys. In a sharded index those spans all overlap, so each key was looked up in every other
`COPY`: 29% of the CPU time. With a span per shard it was below 9% early in a load and 15% later. The load is still limited by the one node that has all seats, because a range
does not move during a bulk write. That node writes under its central mutex, and spends 30% on the filters of overlapping files.

## Where it stands

Autoscaled two-core nodes. These figures come with no history check.

| Run | Result |
|---|---|
| Separate machines, `1b3e16a`, 1,200/s more each second | Late from 17,000/s. A node also crashed, and range locks were still in lists. |
| Separate machines, `d04af4d`, 600/s more each second | p99 of 120 to 250 ms up to 33,000/s in most seconds without moves, and 300 to 950 ms with them. Requests go unsent from 53,000/s. |
| One quiet machine with delayed messages, `be916ae`, at most 12 nodes, to 45,000/s in 35 s, three runs | All stalled for over 10 s from about 16,000/s. Two recovered to a p99 of 173 and 202 ms at 35,000/s, and one completed 45,000/s at 390 to 530 ms. |

At 46,000/s the hot show's row took 0.5 cores. The busiest ranges were that show's sections, at 1.3 and 0.9 cores and not yet split. The remaining cost in latency is mostly
moves: the balancer made a plan every 1 to 4 s. The cause of the stall on one machine is not established. Four nodes are full at that rate, and the IDs of `holds` leave shard 0 at about the same time.

Three pinned one-core nodes that were offered 24,000/s for 14 s kept completing 9,000 to 12,800/s, their capacity, and were normal 2 s after the load fell (one run). Only 5,000 to 10,700/s
were on time, because a request queues once at each node that it calls. The balancer also split 12 ranges into 31 on those saturated nodes.

## Placement with an ancestor, or cheaper participants

`onsale --schema orm --shows 32 --min-seats 20000 --closed-loop --rate 9000 --connections 2000 --duration 25s` on one-core nodes, one checked run each, side by side on an overloaded machine:

| Nodes | Goodput per second | Server CPU per request | Commits on several nodes |
|---|---|---|---|
| 1 | 4,319 | 313 µs | None |
| 4 | 6,910 | 494 µs | 99.9% |

That is 1.6 times. The four nodes were 68% busy and made 65 moves; fully used they would reach about 2.35 times. Neither design was built:

| Design | Bound | Obstacle |
|---|---|---|
| Rows in the partition of their foreign-key ancestor | The cost on one node, 37% less | A hold has three parents, and a payment finds it by its serial ID alone. That needs an index from ID to partition, which is a participant again, and a new key format for such tables. |
| Cheaper participants | Of the nodes' CPU time, outcomes take 5%, prepares and commits 5%, and socket calls 4.5% | The profile is flat. Removing half of those gains 8%. |

The largest loss is idle time, so even load and fewer moves come first.

## Not built

- IDs chosen so that a new row lands on the coordinator. It would save a participant, but consume up to 4,096 values per step of a session.
- Validation without a prepare for a participant that was only read: about one of six for a hold.
- A writer that survives the move of a partition that it read.
- A fixed snapshot from the start for a query that has needed one. The report runs up to three times under load. A trial in the simulator changed nothing (11 to 25
  conflicts in 20 reports, against 9 to 25), so it was dropped.
