# Admission

Subject: Overload and memory

## Problem

Overload must not reduce goodput, and one partition must not delay the others (I12). A limit on requests in
progress cannot detect overload: thousands of them wait for a commit while the CPU is idle. Without a limit
the backlog sits in Go's run queue, where it cannot be measured or refused, and delays the log and heartbeats.

## Decision

Workers take requests from the partitions' queues in turn, and yield after 16 per core. One spare worker is runnable while
requests wait. The backlog thus stays in those queues. Requests of open transactions skip them.

Queues that stay long now move to the senders ([credits](credits.md)), which apply the rules of the next two sections.

## When to refuse: clients that do not retry

One node with one core, `pgbench -M prepared` on a statement of about 0.45 ms, capacity about 2,200/s, on a
shared machine with a load average of 40 to 80. One run each, so only the large differences count.

| Rule | Offered | Goodput | Mean latency |
|---|---|---|---|
| No overload (120 clients, closed loop) | | 2,100 to 2,300/s | 55 ms |
| Oldest request has waited 150 ms | 18,000/s | 2,100 to 2,400/s | 300 to 370 ms |
| The same, but 30 ms once the queue has stood for 300 ms | 18,000/s | 1,900 to 2,200/s | 430 to 490 ms |
| A standing queue is limited to 30 ms of its measured rate | 18,000/s | 2,200 to 2,700/s | 90 to 110 ms |
| The same | 7,000/s | 2,000 to 2,500/s | 80 to 90 ms |

An age limit was the wrong guess. At eightfold overload, 30 ms of arrivals are 240 ms of work, and the
queue then drains completely and counts as a new burst. The last rule was the default up to commit `a977cd1`.

Refusing `Parse` made pgbench abort, so requests that only describe have their own queue.

## When to refuse: clients that retry

Applications retry 40001 on the same connection. Each retry costs the proxy and the client as much as a request. Two one-core
nodes on a shared machine, the on-sale, one run each:

| Rule | Closed loop, 3,000 connections | 80,000/s on 15,000 connections |
|---|---|---|
| Queues limited to 30 ms | 34,100/s, p99 up to 660 ms, 176,000 retries | 12,600 to 30,900/s, 763,000 retries |
| In order, refused after 500 ms | 41,700/s, p99 up to 250 ms, no retry | 36,600 to 56,800/s, 62,000 retries |

A connection has one request at a time, so the connections bound the queue, and a refusal after 500 ms bounds each to two retries
a second. Refusing in the proxy was the plan. It was not built, because it would still pay the two system calls that are most
of a refusal's cost.

Waiting alone fails when one partition is the cause: its requests take every connection of a shared pool. With
`scripts/measure-hot-partition`, three times the capacity of one row, and a client that does not retry:

| Rule | Requests for other rows | Mean latency of all, after 5 s |
|---|---|---|
| In order, refused after 500 ms | 824 of 2,240/s | 3 to 8.6 s, growing |
| The same, but limited to 30 ms once one partition has had most of the node's starts and a standing queue for 1 s | All | 30 to 40 ms |

The second is the decision. Its refusals are limited to three per start, beyond which requests wait again, so clients that retry
cannot take the node. The first second is left to a split, and the client's own backlog from it took 3 s to drain.

## The length of a turn

One start per turn starved busy partitions when a whole node was overloaded: among hundreds of waiting partitions, the pieces of a hot
show had a quarter of the arrivals and 0.4% of the starts, and were refused while the others waited 10 ms. A turn now covers the
partition's queue, up to the number of requests that all others have waiting. Oldest first was not built, because one hot partition
would then delay all others until it is split or limited.

On two saturated nodes with the hot show, alternately: 30,900 and 27,900/s with 23,000 and 97,000 retries before; 29,900 and 28,900/s
with none after. The gain in a spike has not been measured.

## Limits

- Under overload of a whole node, a client that does not retry now waits up to 500 ms instead of 30.
- A client that queues without bound sees no goodput within 1 s, although the node keeps completing requests. So does one with
  more connections than the cluster completes requests in 0.5 s, in part, because its retries wait again.
- A client that retries a hot partition's refusals on the same pooled connection still exhausts its pool. On two
  saturated nodes the on-sale's hot show can meet the condition; one later run had 18,000 retries in 225,000 requests.

## Worker stacks

The collector shrinks the stack of a waiting worker, and the next statement copies it again: 590 of
21,170 ms of CPU samples in an on-sale at 15,000 requests/s. With an 8 KiB frame at the bottom of each worker,
which keeps the stack at 32 KiB, it was 50 of 23,580 ms.

## Long statements

The spare worker also ran whenever Go preempted a busy one, so CPU-bound statements were started without limit. 300 statements of 0.8 s
on two nodes completed none in 170 s, and 49 healthy nodes were sealed for late heartbeats.

A permit per core would need a hook at every place that blocks. Instead a statement stops after 1 ms at its cancellation checks, and one
resumes whenever a processor is idle. Go has no idle priority, and with any goroutine runnable it polls sockets only every 10 ms. Waiting for a
pipe that is already readable gives both: the runtime polls it only when its run queues are empty.

Worst 5 s p99 of the on-sale at 10,000/s on two one-core nodes, `scripts/measure-interference`, three runs of 8 s on a quiet machine. No node was sealed.

| Beside | p99 |
|---|---|
| Nothing | 42 to 44 ms |
| 200 computing reports | 55, 55, 52 ms |
| 200 scanning reports, first version | 415, 393, 390 ms |
| 200 scanning reports, `972ae25` | 199, 231 ms; 984 ms in a run whose host withheld CPU time |

In the first version, a statement that woke from a remote scan ran a whole quantum at once, and one long statement resumed after every 16
starts, which is half of a busy processor. A long statement now yields directly after a wait, and gets an eighth. A long statement's remote scans now also stay behind short work: 288 to 172 ms
at 5,000/s, but in one run each on a busy machine, with other changes between.

An execution trace then showed no long stall, but 4 to 5 ms between polls, which a payment pays at about eight hops. The pipe became ready
together with the sockets, and a slice often ran before their goroutines. Three yields after the poll put them first. At 6,000/s on a busy
machine (57 to 93 ms alone), the worst window went from 157, 189 and 127 ms to 140 and 84 ms. Polling again until a round is short gave 139 and 82 ms,
but depends on a threshold for the time of a system call. What remains: a scan batch takes 1 to 3 ms, the rows of a remote scan are encoded and decoded
outside the scheduler, and their garbage is collected in slices of up to 7 ms. A long statement alone took 974 to 1,066 ms, against 850 to 940 ms at `bd62fbc`.

Preemption also removed the backpressure from statements of 1.1 ms: each started at once and waited among the preempted, so
`scripts/measure-hot-partition` on two nodes completed 16,000 to 19,100 requests against 22,200 to 25,900 at `bd62fbc`. A queue now stops while it
keeps 16 such tasks preempted; one later pair of runs gave 28,900 against 27,600. On two nodes the client's backlog grows in both builds,
probably because the hot row has less than half of its node's starts and is refused early only at times.

Polling between bursts of short requests in the same way (commit `d5f3e6a`) lowered the saturated on-sale from 38,000, 39,900 and 37,800/s to
32,700, 37,100 and 36,800/s, because batches shrink. It raised an exact hot counter across nodes from 33,700, 33,400 and 35,800/s to 35,700,
37,200 and 40,200/s. The on-sale decided.

## Memory

Two partitions with lock waiters took all workers, because the reserve of a quarter applied to each alone. A queue may now hold three times
what is free, as a switch shares its buffer by dynamic thresholds, and lock waiters move to a bound of their own. With 1,000 waiters on a
256 MiB node, other statements hung before, and now take 2 to 26 ms. Beside 10,000 such sessions the on-sale at 2,000/s had a p99 of 58 ms, against
72 ms alone (one run, busy machine).

Large values count when they are read, bound, built or sent. 200 writers of 1 MB values took a 256 MiB node to 491 MiB. Charging each write
in the transaction layer left 336 to 608 MiB, since the writers waited earlier, in the statements' pool. Charging the row when it is built gives 232 MiB.
The cost is that 73% of those writers retried after `40001`, against 9%. Each figure is one run.

## Lock waiters of a moving range

One of two runs beside 10,000 lock waiters sealed a healthy node. Quadratic work in the lock view or the deadlock search was the wrong guess: at rest
they take about a tenth of a core. Their arrival looks like a burst, so their range is split, and from its closing until the release was durable each of them
polled as often as every 4 ms, ahead of the log that they waited for. The interval now grows with their number, up to 250 ms. In the simulator, 4,000 waiters of one move went
from 235,000 polls to under 40,000. They still wake together, so other statements took up to 0.7 s during such a move.

## Several cores

Once partitions had latches of their own, workers spun for 27% of the time on four cores, because all took their tasks from the one queue whose turn it was. Each core now has
a batch of its own, and workers share a queue only if no other is ready. The gain of this change alone was not measured.

A scheduler per core was not built. On a saturated node with eight cores and 71,000 requests/s, `admission` took 3% of the CPU time, and waiting for the
mutexes of `admission`, `session` and `rpc` about 1% (one profile, shared machine).

Polling the sockets after every 2.5 ms of short requests, instead of Go's 10 ms, was tried again with that change. It lowered an exact hot counter across nodes from
26,100, 35,400 and 36,800/s to 22,700, 31,500 and 31,200/s. The saturated on-sale went from 35,700, 42,500 and 41,200/s to 25,600, 47,900 and 42,400/s. It was not kept.

## Rules and thresholds of 0.5.0

| Work | Starts |
|---|---|
| Later requests of open transactions | First. They are never refused. |
| First operations of transactions that other nodes coordinate | Seven for each new transaction, while both wait |
| New transactions | Round-robin by partition. One partition takes at most about half of the starts from the others. Cores work on different partitions where they can. |
| Lock waiters that wake while the node has 256 or more | Together, like the new transactions of one partition |
| Statements that have run for over 1 ms | In slices of 1 ms on an idle processor, or one slice every 8 ms on a busy node. Those that have run least go first. |

A partition that keeps 16 statements of a few milliseconds waiting for slices queues its new ones. A statement yields, and can be canceled, between rows, between calls, and within sorts and searches. A call that only passes over its arguments runs to its end.
While statements wait for slices, scans read batches of 512 rows instead of 4,096.

### Memory

| Bound | Share of `--memory-limit` | At 2 GiB | Beyond it |
|---|---|---|---|
| Requests in progress, at 32 KiB each or four times their largest value from 256 KiB | 1/8 | 8,000 requests | New ones queue |
| Those of one partition, or those whose partition is unknown | Three times what is free | 6,000 requests | Only those queue. If large values fill the share, four other requests run at a time while a third of the memory is free. |
| Requests of 256 KiB or more, reserved before their proxies send them | 1/16, at most 64 MiB, and one more | 64 MiB | They wait at their proxies. While none ends, one more starts every 50 ms if a third of the memory is free. |
| Lock waiters | 1/5 | 12,800 waiters | `40001` after 500 ms |
| Statements of 10 KiB or more that are being compiled, and JSON documents of 43 KiB or more that are being parsed | 1/8, and one more | | Further ones wait |
| Plans of running statements of 43 KiB or more; JSON documents that they expand to rows | 1/8 each, and one more | 10 MiB of text | One more starts every 50 ms while a third of the memory is free. Transactions that hold locks go first. |
| Locks, reads and writes of open transactions of 32 KiB or more | 1/2 | 1,000 MiB | One that grows beyond three times what is free gets `54000` |

A request that waits for a lock on another node, sleeps, or waits for its client counts as in progress.

A proxy with 2 GiB or more holds 64 MiB of messages, pipelines and syntax trees beyond 128 KiB per connection, and up to 256 MiB while none of them ends. Further
ones stay with their clients, oldest transaction first. On proxy and node, `statement_timeout` and cancellation end such a wait, 30 s without progress
give `53200`, and a transaction that may hold locks passes those that make none. One whose locks others wait for goes first after about 3 s. Messages under 1 MiB have a further 16 MiB (less on a small node or proxy), of which each
takes less than a sixteenth of what is free, so statements that wait for a lock leave memory for smaller ones.

A proxy's memory is 88% of its machine or container, or `GOMEMLIMIT` if that is less.

| At a proxy | Bound | Beyond it |
|---|---|---|
| Messages | 1/16, at most 64 MiB; while none ends, 1/8, at most 256 MiB | They wait |
| Requests that a node has admitted, such as lock waiters | A quarter of the memory in use | They count toward the bound on messages |
| Rows that wait for a fetch | 1/8, at most 64 MiB | They go to unnamed files, together up to 8 GiB per process and half the free disk space, in the data directory, or in `TMPDIR` if that is read-only. Without room there, they stay in memory. |
| Prepared statements, portals and cursors | Two thirds of the memory in use | `53200` for more than 128 KiB of statements on a connection, for a named portal or cursor after 128 KiB of portals, and for rows that the files cannot take. Transaction commands, `FETCH`, `MOVE`, `CLOSE`, `DEALLOCATE` and `DISCARD` still run. |

When a partition moves, its lock waiters start their statements again at the new owner. With 10,000 waiters and one-core nodes, other requests take up to about 0.3 s meanwhile.
