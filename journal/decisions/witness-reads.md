# Freshness without a storage round

Subject: Log, fence and freshness

## Problem

Every read waited for a slot that began after it, 30 ms at the median. Half of the on-sale's requests are reads, and an interactive
transaction paid that round before its first result.

## What is impossible

Suppose a set of processes can answer a read without storage. If that set is cut off with a client and its clocks stop, it goes on
answering. So no successor may commit before it has reached one of them, or knows that one has exited. If all of them fall silent, a design must
wait or trust a clock. The choice is only which processes those are.

## Options

| Witnesses | Failover waits when | Objection |
|---|---|---|
| A majority of three compute nodes | The owner and two others are silent | Nodes share machines and come and go all the time. Losing all compute nodes is an ordinary case. |
| The storage nodes | Never more than now | S3 has no such service, and in the stand-in it would bypass the injected latency |
| The proxy that sent the read | The owner and any proxy are silent | Proxies run beside applications and vanish freely |
| A lease by the clock | Never | A stopped clock gives stale reads. Not built. |
| Both controllers (chosen) | The owner and both controllers are silent | Every check goes to the same two processes, so the rate must fall as the cluster grows |

A read needs all witnesses, not a majority, because it can fall back to a slot. A takeover then needs only one, and that is normally the
controller that performs it: a failover sends no new message.

## What the model found

The first design let a node use any set in its view. A new controller revokes an old set by informing the nodes that it knows. A node
that registered afterwards, with a view from before its registration, still used that set. A node now needs a view that lists it
(`NO_OWN_ENTRY`).

The provisioner's list was considered as evidence of an exit, and rejected: the agents' list drops an agent after a timeout. Only Kubernetes
gives a statement about the process. `isRefused` was unfit too, since it accepts any fast failure, and a standby closes every connection to its main port.

## What changed in the barrier

A slot after first contact made every earlier record durable, so a read needed to track only later ones. Now it must track all that it saw,
including the last change of the catalog.

Renewing the lease by a timer for some seconds after each read was built first. It wrote 15 slots for one read and left them behind the last
checkpoint. Now a read renews a lease that is older than 100 ms.

## CPU time

A check is four messages and about five wake-ups, and it answers reads apart from the slot's batch of replies. Uniform on-sale on four one-core
nodes, 12 cores of a shared machine, with and without `--controller-flag=--witness=false` in turn. Runs of one build differ by 10% or more.

| Gap between checks | Requests/s | Server µs per request | Without witnesses | Median availability read, ms | Without |
|---|---|---|---|---|---|
| From 40% utilization, 4 ms per 10% | 3,000 | 652, 684 | 575, 566 | 2.6, 2.4 | 33, 34 |
| | 20,000 | 196, 197 | 172, 179 | 15, 12 | 38, 36 |
| From 30%, 6 ms per 10% | 20,000 | 163, 149, 163 | 148, 131, 157 | 15, 18, 14 | 33, 39, 32 |
| | 40,000 | 119, 103, 119 | 119, 114, 122 | 31, 29, 27 | 44, 53, 36 |
| From 30% to 20 ms at 42% (kept) | 20,000 | 162, 148, 188 | 144, 153, 171 | 22, 20, 19 | 36, 34, 33 |

So witnesses cost about 15% at light load, where the cores are idle anyway, about 6% at half capacity, and nothing measurable near capacity. A node makes at most
50 checks a second from 42% on, which is 200 messages. The rows come from different commits, so compare only within a row.

Sending the check with other traffic was not built. The only other traffic to a controller is a heartbeat every 100 ms, and the standby gets none.

## Few transactions on a busy node

Some of the queries of `benchmarks/planner` took 10 to 20 ms, a different one in each run, with good plans. They follow a load or a long query, which had raised
the node's utilization and so the gap. Utilization now counts only up to 3 ms per transaction, so a node with under 100 a second and core checks at once.
That costs it at most about 4% of a core.

## Spacing of checks in 0.5.0

A check costs four messages, however many reads it serves. A node spaces its checks out, which delays reads by up to the gap:

| Condition | Mean gap between checks |
|---|---|
| Up to 30% of its cores in use or 100 transactions/s per core, and up to 4 nodes | None |
| Higher utilization | Rising to 20 ms at 42% |
| More nodes | 0.5 ms for each further node |
| From 70% utilization, or 52 nodes | No checks; storage proves freshness |
