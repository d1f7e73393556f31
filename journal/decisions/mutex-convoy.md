# The engine's mutex never hands over

Subject: CPU time

## Problem

On separate machines, spikes to 100,000 requests/s on two-core nodes collapsed as soon as one node saturated, and stayed collapsed after the autoscaler had
added enough nodes. A build that logged each second's waits showed the order of events on that node: the wait for the engine's mutex rose from 2 ms to
200 ms, goroutines from 1,000 to 15,000, and the time to collect votes from 50 ms to seconds, while the admission queue stayed empty.

`sync.Mutex` hands itself to the first waiter once one has waited for 1 ms. From then on every acquisition goes through the queue. A worker that blocks on
it makes admission start another, so the backlog moved from the admission queue into the mutex's. A connection's reader, which takes the mutex once for
each prepare, vote and outcome, then got one message per round of the queue. Other nodes' transactions waited for those, ranges could not be drained, and
the balancer could not relieve the node.

## Options

1. Stop admitting while the mutex has waiters. It needs the engine to expose its queue to the session layer, and leaves the handovers.
2. A mutex that a running goroutine always may take: spin briefly, else sleep until the next unlock, which wakes all sleepers. Go's run queue supplies the
   fairness. Waking one sleeper at a time was rejected on paper: on a saturated node each would wait for a worker's whole batch.

## Result

Option 2 (`internal/base/spinlock`). The same spike, data and machines, one run each, with that build's logging:

| Mutex | Completed | Worst 5 s p99 | Longest wait for the mutex at the peak |
|---|---|---|---|
| `sync.Mutex` | Goodput 0 from 80,000/s | Failed requests | 1,201 ms |
| `spinlock.Mutex` | 100% | 320 ms | 155 ms |

An earlier run with `sync.Mutex` had held, with a worst window of 3.2 s, so the collapse depends on whether a node saturates.

The spin was then lengthened from 10 µs to 100 µs, so that a reader rarely sleeps behind a scan. That was not measured by itself.
