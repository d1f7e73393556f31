# One slow storage node stalled the commits of every log whose head it held

Found by an independent tester (a model), who saw 925 commits/s fall to 108. A regression from [the log's head](../log-and-files/log-has-no-head-object.md), which has no spare name.

**Cause.** Leadership and the choice of the endpoint reacted only to failures. A leader answers a write after its own fsync, and a key went to its endpoint while that answered at all.

**Fix.** Two independent parts, which change timing only.

- A node's latency is the median of its last five fsyncs plus the round trip to its nearest replica. Pings carry it. A node is slow once it has exceeded three times that of both
  other replicas, plus 15 ms, for 400 ms. It then hands over [its shards with two healthy replicas](slow-and-dead-storage-nodes-elect-no-leader.md) and is read from last, until it has been below half that limit for 10 s (`replica/slowdown.go`).
- After three slow requests to an endpoint, the client sends a HEAD for the same key to it and to another. After four lost comparisons, small requests use the others, which
  forward them, until the endpoint has won for 10 s (`objstore/detour.go`). A loaded leader is as slow through every endpoint, so its keys stay, and [no cascade](../../decisions/endpoint-cascade.md) starts.

Three storage and three compute processes with 10 to 30 ms of latency, and 24 connections that insert. The faulty node leads the shard of two heads. Each figure is the commits
per second from 3 to 10 s after the fault, from one run on a busy machine. No run had an error, sealed a node or lost a row, and no gap between commits exceeded 0.3 s after the fix.

| Fault | Before | After | Changes of leader, after |
|---|---|---|---|
| None | 338 | 333 | 0 |
| 80 ms more to clients | 153 | 326 | 0 |
| 80 ms more to peers | 157 | 340 | 1 |
| 80 ms more to both | 101 | 329 | 1 |
| 400 ms more to both | 39 | 337 | 1; 9 before |
| An fsync takes 100 ms | 91 | 330 | 1 |
| That on every node | 47 | 45 | 0 |
| Hung disk | 328 | 320 | 1 |
| SIGSTOP | 329 | 344 | 1 |
| Cut from both peers; from one; from clients | 331; 338; 341 | 329; 325; 335 | 1; 0; 0 |

In `TestLogLatencyPerFault` the p50 of a record fell from 205 to 66 ms with 80 ms more, and from 366 to 68 ms with the slow fsync. It is 65 ms without a fault.

**Failed attempt.** At first only answered requests started a comparison, and it waited for both probes. With 400 ms more, the rate was still 39/s.

**Rejected.** A probe of the bucket does not show slow links between the servers. Comparing the mean latencies of the endpoints would blame a server for its kind of requests.
A leader could apply entries that both followers have synced before it has, but that changes recovery and does nothing for slow links.

**Cost.** Commits are slow for about the first second. A detour adds a hop, and the next node leads two shards. A client sends up to eight HEADs a second, and as many for each endpoint that it avoids.
Pings have three more fields, which earlier builds ignore. Requests of 1 MiB or more keep their endpoint. Two slow replicas of a shard, or a slow prefix of another store, still delay a head.

**Test.** `TestSlowNodeGivesUpItsLeadership`, `replica/slowdown_test.go`, `objstore/detour_test.go`.
