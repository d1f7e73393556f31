# Locks pass on at prepare

Subject: Locks and commits

## Problem

A transaction that reads a row's exact value locks it. On one node the lock is released when the commit record is appended. Across
nodes it was held until the outcome, a storage round later, so one row allowed about 35 such commits a second.

## Options

`hotrow --duration 5s --span --exact`, two-core nodes, 12 cores of a busy machine, one run each. A quarter of the inserts fall on
the counter's own node. The rows without a feature are commit `31d2b8d` with `Operation.MayTakeOver` or `Txn.bufferOperation`
forced to false.

| Option | Connections | Per second | Why |
|---|---|---|---|
| Hold the lock to the outcome | 4,000 | 13 within 1 s, 170 in all | The queue is minutes long |
| Run the hot step last: nothing but the commit happens under the lock | 16 | 51 | The storage round is still under the lock |
| Place all partitions on one node | 4,000 | 33,800 | No prepares. It needs the whole workload to fit on one node, and a customer's rows to follow one counter. |
| Pass the lock at prepare | 1,000 | 4,900 | The insert's round trip is under the lock. At 3 ms between machines that would be about 300/s. |
| The same, with the insert carried by the prepare | 1,000 | 20,900 | Nothing under the lock leaves the node |

Replying from a callback (hot-counters.md) then raised 4,000 connections from 27,900 and 27,400 to 35,400 and 35,200/s.

## Decision

The last option. It also gives what running the hot step last would, without reordering statements. Placement stays the balancer's
job.

A dependency is local to the node that holds the row. That node withholds the dependent's vote, so coordinators, resolvers and the
proxy's lookup are unchanged, and a commit is still "all votes are yes". The alternative, sending the dependencies with the vote, makes
everyone ask about transactions that they took no part in, and which the watermark does not retain for them.

- The vote is raised above the dependency's commit timestamp. Recovery computes the same value from the log.
- A dependent's abort is logged before its dependency's. So in any prefix of a log, a dependency that is no longer prepared has
  committed, and checkpoints need no new state.
- A dependent on one node is decided as soon as its dependencies are, before it is durable. Otherwise one transaction across
  nodes would start a chain that never ends under load.
- Only transactions of one request take locks over. An interactive one must not show the value before it is durable (I1), while
  it holds the lock. So interactive transactions on one exact row stay near one per storage round, even on one node.
- A waiter that needs the outcomes stops the passing, or it would starve.

The cost: an abort cascades through a storage round's worth of dependents, which run again. A dependent can see the hot row's
new value without the same writer's other changes. It then fails validation, and after two conflicts it waits for outcomes.

## Defects of the first design

| Defect in the first design | Found by | Variant |
|---|---|---|
| A recovered node that keeps running forgets a dependency, because the watermark ignores it, and then votes a lower timestamp than its recovery did | Spin | `NO_OWN_WATERMARK` |
| A deposed controller takes a forgotten commit for an abort. That was harmless while only its checkpoint was wrong; now it would reach others as a dependent's vote. | Reasoning | `NO_PROOF_BEFORE_CASCADE` |
| An outcome reaches a sealed node before that of its dependency | Reasoning | `NO_ORDERED_OUTCOMES` |

## Waiters

With 4,000 waiters for one row, their deadlock timers (4 ms, doubling) took a third of the node's time. A waiter that holds nothing
and is not first in its queue now probes after 512 ms. That alone raised the spanning case from 8,800 to 18,500/s.

## Other workloads

Default storage latency against PostgreSQL 18 with local fsync, 256 clients unless stated, one run each on the busy machine. The
first three rows are `spate bench queries --scenarios claimers,serial-keys,updated-row` at 200,000 and 2,000,000 rows.

| Workload, per second | Spate | PostgreSQL | Spate's limit |
|---|---|---|---|
| `SKIP LOCKED` claimers, no index on the condition | 1,729 and 1,875 | 1,562 and 1,165 | Each scans past the claimed rows |
| Serial keys | 7,427 and 7,441 | 24,417 and 23,612 | One storage round per client |
| Updates of one row | 7,319 and 7,374 | 1,288 and 1,304 | The same |
| Claimers with a partial index, 20,000 and 200,000 seats | 7,596 and 7,664 | 2,108 and 2,101 | The same |
| Serial keys, 80 and 800 clients | 2,483 and 21,557 | 37,406 and 22,056 | The same |
| `pgbench -b tpcb-like`, 1 and 10 branches | 2,226 and 2,041 | 648 and 3,630 | The branch and teller updates are escrow operations, and each reply waits until the deltas before it are durable |

No rate falls with size, and a read of the row takes 1.3 ms after 100,000 updates and 1.6 ms after 221,000. The tpcb-like runs
are from before reads were proved by witnesses, and only 6,976 of about 21,000 commits there were on several nodes. Later runs
with 10 branches, nearly all commits on several nodes, gave 3,400 to 3,900/s, and 1,700 and 2,300/s when a move aborted clients
during their first `Parse`, which pgbench does not retry.
