# An upgrade is a failover of all nodes at once

Subject: Architecture and protocols

## Problem

Processes with different protocol versions refuse each other, and almost every release raised the version. So an upgrade was a full stop, as was
a change of credentials: the outage lasted as long as the operator took, and every cache started empty.

## Options

| Option | Drawback |
|---|---|
| Each build also speaks the previous protocol | Every message, log record and commit rule needs two forms and tests of their mixture, in every release. Not built. |
| Each process executes the new binary in place | Keeps ports and needs no second set of machines, but loses the caches, cannot be abandoned after the first one, and does not fit container images. Not built. |
| Start a second set of processes, and fence the first | Needs memory for both, and a pause |

## Decision

The last. A build can already recover the logs of earlier ones, and the death of all nodes is a tested event. So the upgrade adds no rule to
commits or recovery: one update of the cluster state changes the generation and marks every node as sealing. `spec/upgrade.pml` is the model.

| Question | Choice | Reason |
|---|---|---|
| How does a process know its generation? | From its data directory | A flag would have to be removed after the switch, and an old unit that systemd restarts must not join. The directory also separates the agents' process lists, and carries new credentials. |
| Where is the phase? | In an object of its own, as JSON | A new build that wrote the cluster state would raise its format version, and the old one could not go on after an abandonment |
| Who makes the switch? | A staged controller; the command only sets the phase | If the command died after the old proxies had closed, nothing would continue |
| Witnesses | The old controllers revoke them while the upgrade is staged | The new ones cannot ask. A fenced node with working witnesses answers stale reads (`NO_WITNESS_CHECK`). |
| The proxy's port | The new proxy tries to bind it every millisecond, and accepts only once the ranges have owners | `SO_REUSEPORT` would also let two unrelated proxies share a port silently |
| `spate dev` | It executes the new binary after the switch, and keeps its children | Its admin server speaks the protocol. A restart would stop the storage nodes. |
| Which node warms what? | Rank by start time, matched with the old nodes by ID | It needs no claim that a dead node could hold. The successor gets all ranges of its predecessor, so the placement survives too. |

The first version disconnected clients 50 ms after it closed the listener. A review of the timing showed that another old proxy can learn of the switch
250 ms later, so a client with several hosts would have reconnected twice. The delay is now 350 ms. New connections wait for that too.

A process checks its generation at its start, and each client of the cluster state keeps that of its first read. A controller that started during the switch could
pass the first check and then read the new state, whose controller is vacant. Removing the second check failed no test, which led to that case; the
controller now compares both.

Every process now reads one small object each second, which costs about $1 a month at Amazon S3's prices.

## Measurements

One run each, on a shared 32-core machine with a load average of 20 to 45. The pause is the longest time between two commits of one client.

| Run | Storage latency | Pause |
|---|---|---|
| Simulator, 3 nodes, the random SQL workload | 10 to 30 ms | 0.55 and 0.61 s |
| `spate dev` with an on-sale at 1,000 requests/s, to a build with higher protocol and format versions | 10 to 30 ms | 0.67 s |
| An agent with 3 nodes, witnesses and 8 writers, to that build and new credentials | None added | 0.18 s |
| `spate dev`, 236 partitions and 400 MB, an interactive on-sale at 2,000 requests/s, beside `pg_sleep(60)` | 10 to 30 ms | 3.0 s, the benchmark's longest outage of a show |
| `spate dev`, 16 nodes and 1,027 partitions, an on-sale at 1,500 requests/s, at a load average of 150 | 10 to 30 ms | 1.8 s, by the same measure |

In the run with the sleeping request, two upgrades each failed one request on each of the 272 connections, and the history passed the checker. That request
explains most of the pause, because the switch waits 2 s for it.

With 16 nodes, registration took a second. That showed a fault: the new controller measured a node's start from the start of its process, so it would
have stopped any node that had been staged for over a minute and registered late. It now counts from the switch.

## Not built

- Connections that survive. The old proxy would have to pass its sockets, TLS state and sessions to another build.
- The old nodes' lists of hot blocks. A staged node loads what any node loads in the background, so hot wide rows, or data larger than the cache, start cold.
- A rotation of the built-in store's own key and certificates, which needs a period in which it accepts two of each.
- A measurement with more than 16 nodes. Each seal takes 96 PUTs, and all logs are sealed at once.
