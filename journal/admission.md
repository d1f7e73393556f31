# Admission

## Problem

Overload must not reduce goodput, and one partition must not delay the others (I12). A limit on requests in
progress cannot detect overload: thousands of them wait for a commit while the CPU is idle. Without a limit
the backlog sits in Go's run queue, where it cannot be measured or refused, and delays the log and heartbeats.

## Decision

At most 8 workers per core are woken and not yet running. The last of them yields and then wakes the next
ones, one per partition in turn. The backlog thus stays in the partitions' queues. Requests of open
transactions skip them.

## When to refuse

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
queue then drains completely and counts as a new burst. The chosen rule limits the length. The age limit of
150 ms remains for bursts and for a partition that has stalled.

Refusing `Parse` made pgbench abort, so requests that only describe have their own queue.

## Limits

- A client that queues without bound, and retries while it holds its connection, still sees no goodput
  within 1 s: `spate bench onsale` at twice the capacity showed that while the node kept completing requests.
- Requests that wait for a row lock count as running. A partition may hold three quarters of the workers,
  at least 6,144, before its queue grows.

## Worker stacks

The collector shrinks the stack of a waiting worker, and the next statement copies it again: 590 of
21,170 ms of CPU samples in an on-sale at 15,000 requests/s. With an 8 KiB frame at the bottom of each worker,
which keeps the stack at 32 KiB, it was 50 of 23,580 ms.
