# A node that stays unreachable

Subject: Failure detection and failover

## Problem

With both controllers and one compute machine cut off, goodput was 0 until the network healed, although six of seven machines could serve. Nobody could seal the node, and three kinds
of wait filled the clients' connection pools.

| Wait | Length | Now |
|---|---|---|
| At the proxy, for the owner | 2 s for each request | All requests share 2 s; later ones wait 40 ms |
| At a coordinator, for a participant | 1.5 s for each request | About 40 ms, once pings have been unanswered for 1.3 s |
| For a row on a healthy node whose writer is prepared with the unreachable one | Until the network healed | The waiter fails. Nothing may follow that writer, because a prepared follower could not abort. |

In the simulator, 200 requests/s go through a `pgxpool` of 40 connections, and a quarter need the unreachable node. From 3 s after the cut, none of 613 other requests completed within
200 ms before, and all do now (`TestUnreachableNodeDoesNotOccupyConnectionPool`). The first two changes were not measured apart.

## What remains

- A request that reached the node, or prepared with it, before the silence was noticed has an unknown outcome. It keeps its connection for up to 30 s.
- A client that retries on the connection it holds fills its pool however fast the server refuses. `spate bench` does that for 20 s, so we expect its goodput to fall to 0 in this fault as before.

## Healthy nodes that looked unreachable

With 64 concurrent `COPY` statements on four nodes, two were sealed as cut off from their peers. A ping shared the connection of the transactions, whose reader runs operations in order; that cause
is inferred from the logs. A blocked reader reproduces a lost connection in the simulator (`TestBacklogOnConnectionIsNoFailure`).

A ping that is unanswered for 100 ms is now repeated on a second connection, which carries nothing else. Its answer also keeps the first from being closed, for up to 10 s. Opening
that connection only on demand spares a large cluster a second full mesh.

## A third of the nodes at once

A third of the traffic fills a pool long before the shared 2 s end, and that wait began again for each request once the node was sealed. In the simulator, 400 requests/s use 75
connections, two of six nodes fall silent, and their recovery is held for 4 s (`TestUnresponsiveZoneLeavesConnectionsForOtherPartitions`). One run each:

| Proxy | Slowest request for a healthy partition |
|---|---|
| The shared wait lasts through the recovery; no limit on waiters | 1.69 s |
| Waiters get half of the connections; requests are sent until a ping is unanswered for a tick | 0.89 s, probably a new connection that prepared its statement on a lost node |
| The same; a busy link sends none while its ping is in flight | 0.14 s |

A request that has been sent cannot be refused, so holding must start early, and costs only a round trip when it is wrong. Refusing starts with the suspicion, 0.4 s later. Refusing after 0.1 s
was not built: two nodes of a busy machine are often that late. A closed loop always ends with all its clients at the failed node, so a limit of half would make every failover visible. One node
therefore gets 1,024 waiters, which covers 1.3 s of a quarter of 3,000 requests/s. With 16 instead, 16 of 549 requests failed.

Requests that wait at a healthy coordinator for a lost participant are outside this limit, and fail early only after 1.6 s. A node cannot see whether a pool is full.
Nor can a proxy tell pools apart. With a second, idle pool of the same size on real processes, healthy requests of the busy one still had a worst 5 s p99 of 1.1 to 1.4 s. An eighth of the connections instead of half
gave 1.0 s, but raised that of the lost partitions from 1.8-2.3 to 2.9 s, on a machine that was twice as busy. It was not kept.

## Clients that have left

At full scale, clients timed out and reconnected while their old sessions waited for outcomes, and five proxies ran out of descriptors. A proxy now closes such a socket after 1 s and cancels its
request. PostgreSQL would finish the statement, but then each timeout adds work that nobody awaits. The second of delay lets a client send a short statement and leave.
That alone missed pgx, which cancels, sends Terminate and keeps its socket open for 15 s. A cancelled request that still waits therefore also looks at the type of the next message.
The first version also ended clients that had only shut down their sending direction, which an independent tester (a model) found. The proxy now sends a `ParameterStatus`, and acts on the reset.
