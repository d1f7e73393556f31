# Goodput after the loss of a zone

Subject: Overload and memory

## Problem

At `d8a62b28`, 14 of 42 nodes and the active controller were cut off at 400,000 requests/s. They were recovered in 3.5 s, but from 4 to 40 s no request completed within 1 s. The samples show this chain:

1. The new controller had never heard the lost nodes, so their ranges had no load, and went to the few survivors with the fewest ranges. One grew from 106 to 1,536 ranges, and another from 263 to 896.
2. The first of them then completed 300 to 900 requests/s on 1.8 cores, with up to 11,700 goroutines and 5,000 storage reads a second.
3. Its backlog counted as bursts, of 155 cores in one plan. Their pieces made the other nodes look loaded.
4. Proxies held each excess request for 500 ms. At 170,000 refusals a second, those occupied 110,000 to 135,000 of the 168,000 connections, so requests for healthy nodes waited in the clients' pools.
5. A pool sends a retry on any connection, and a proxy recognized it only on the same one. Retries therefore counted as demand, and competed equally with first attempts.

Replacements had been requested within 0.8 s of the takeover, so they were no cause.

## Design

| Cause | Change | Alternative |
|---|---|---|
| 1 | The standby copies the load of each range. Orphans go to all survivors in turn, hot ones to the least loaded. | Runs of neighbours give each survivor the same part of the key space from every lost node, and so a whole hot show |
| 3, 5 | A proxy counts refused requests by the hash of their first statement, for 4 to 8 s | |
| 4 | Beyond a quarter of the connections, nodes with more than their share lose held retries after 50 ms, and first attempts go first | Half was never reached in the simulator, because as many requests wait at the nodes |

Early refusal is allowed only for 5 s after a refusal that would have happened anyway. A closed loop on saturated nodes holds most connections too, and must not get errors that sustain themselves. The price: a pool that
the saturated nodes serve within 500 ms never gets early refusals.

First attempts are refused early too once they alone hold that quarter. `934a6d3d` spared them under uniform overload, where that seemed to protect nobody. The backlog then waits in the pool, in front of
every request. In the simulator, at 1.15 times the capacity with retrying clients, goodput was 0 in place of 68 to 80% (two runs each), so it was reverted. [early-refusal.md](early-refusal.md) has the later limits of both rules.

## Second run, `e6c1518d`

With those changes, 12 of 38 nodes were cut off. Goodput was 70% at once, 26% in the fifth second, 63% in the sixth, and 88% after 10 s. It then **fell to 35%** when new nodes arrived, and reached 99% only after 37 s.

| Finding | Change |
|---|---|
| Every long queue on a machine with some stolen time lowered its node's capacity again. Ten survivors went from 15,000 to 23,000 requests/s down to 1,000 to 3,000. | None is lowered while a quarter of the nodes refuse requests |
| Their load was urgent, so new nodes got 2 cores of it and 280 cold ranges at once, and completed almost nothing for 3 s | Stages then apply to every move, and take twice as long |
| Those backlogs caused 2,368 splits | Only a new hot range that has not just moved is then a burst |
| Cold caches doubled the measured load, and 46 nodes started in place of 12. Machines with four cores got three, and had no idle time. | After an outage, the cluster grows by at most a quarter for 13 s |

These four have unit tests. Their gains were not measured apart.

## Third run, `776061ed`

13 of 41 nodes were cut off. Goodput was 50% in the fourth and fifth second, 60% in the sixth, 88% after 11 s and 99% after 23 s. The arrival of new nodes no longer lowered it. This build still had `934a6d3d`.

Four survivors kept their backlog for 10 s beside new nodes with room. They used only 1.3 of 2 cores once their machines were busy, and their retries no longer counted as arrivals. So a node that refused 190,000 requests/s
probably had about the mean load, and got little relief. Such a node now counts with 1.5 times the mean. That is not measured on real nodes. In the policy simulator's noisy trace it costs 109 moves in place of 60, and 5.3% delayed requests in place of 4.9%.

## One machine

`scripts/measure-zone-loss --rate 54000`: two of six one-core nodes and the active controller are paused, which leaves the others saturated until the replacements serve. One run each on a busy machine; both histories passed.

| | `05bd33bc` | `8b9f71d3` |
|---|---|---|
| Ranges per survivor | 263 to 732 | 350 to 411 |
| Load per survivor, cores | 0.54 to 1.78 | 1.18 to 1.23 |
| Goodput from 4 to 15 s after the pause | 0 | 73 to 108% |
| p99 below 0.5 s after | 18 s | 18 s |
| Retries | 81,000 | 491,000 |

Three later runs, at load averages near 100, were saturated before the pause and had little or no goodput: two with `934a6d3d`'s rule, and one with the present one. At 30,000 requests/s the earlier build had the same imbalance and no collapse. That is why earlier local runs missed it.

In the simulator, one of three nodes gets five times its capacity through a shared pool. With early refusal all requests for the others succeed within 0.15 s. Without it, the pool's backlog lasts for seconds after the overload.

Three times the capacity of two nodes, with a pool wait of at most 250 ms, one run each on a machine with a load average of 80 to 130:

| | `05bd33bc` | `934a6d3d` |
|---|---|---|
| Goodput relative to the closed loop | 64% | 74% |
| Normal after | 2 s | 4 s |
| Retries | 97,000 | 872,000 |

The noise exceeds the difference in goodput: with the present rule, another pair had 56 and 51%, with the same times until normal.

## Credits

- A grant covered only the time in the node's queue. In the model of `gate_test.go` with 14 senders, a node 24 ms away ran at 93% of its capacity, and at 50 ms at 86%. The sender now scales its previous
  grant by the round trip, which gives 99 and 96%. A single sender still oscillates, at 92 and 86%.
- A probe that saw fewer than eight starts doubled the credits, even after 400 ms. With requests of 5 ms on eight ranges, the node queued about 300 of them. It now queues about 160.

## Wrong guesses

- The successors were thought to be limited by credits or hosts, because their machines were half idle. They used all of their own two cores.
- Errors of healthy nodes in the simulator were blamed on early refusal. pgx prepares a statement again after each error, and those requests saturated them. Sending them only to nodes without a queue did not help.

## Open

- A successor reads its orphans from storage on demand. That dip lasts about 2 s.
- Retries cost the clients and proxies as much CPU time as the load itself while a backlog lasts.
- Requests with the same statement and parameters cannot be told from their retries. With only 24 distinct ones, goodput under uniform overload was about half as high.
