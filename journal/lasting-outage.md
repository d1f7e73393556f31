# A node that stays unreachable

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
