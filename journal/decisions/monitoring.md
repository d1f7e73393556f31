# Monitoring reads existing counters, and heartbeats carry totals

Subject: Operations

## Problem

Compute nodes come and go within seconds, on ports that nobody chose. Their counts must outlive them, and measuring must
not slow a transaction or a node's start.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Prometheus counters | Read the roles' atomics during a scrape | Library counters: a second atomic add per event, and the library in every package |
| Cluster-wide counts | Each heartbeat has totals; the controller adds the increases | Increments: a lost heartbeat loses them, and a repeated one counts twice |
| Keeping them across controllers | No | In the cluster state: a write per interval, for figures that are used as rates |
| Scraping compute nodes | Through the admin port, with service discovery | A port per node, which discovery would have to learn |
| p99 | Proxies time one request in 16; fixed buckets, so that counts add up | Every request: two clock reads and a shared cache line. On the nodes: it misses the wait during a failover. |
| Hot rows | The most frequent key in the samples that the controller keeps for splits | Counting keys on the nodes: exact, but work in every operation |
| Health checks | With a token, by `spate health` | Open endpoints: simpler for a kubelet, but every other listener authenticates |
| Timeline of failures | In the memory of the admin server, so it starts again with that process | In storage: it could not record a storage outage |
| Dashboard login | Basic authentication with a read-only token | A token in the URL stays in the history. Browsers resend basic passwords across sites, so they never permit a POST. |

The sampling is the only addition to a request's path: one random number and a branch. I did not measure it.

Linking the Prometheus library, the dashboard and the monitor raised the peak memory of `spate --help` from 29.5 to 30.1 MB
and the binary from 49.0 to 49.8 MB. The time in package initialisation, about 25 ms on a busy machine, did not change measurably.

## What the dashboard showed first

With 6 nodes at 4,000 requests/s, log writes were 925 PUT/s, or $17 an hour at Amazon's prices, which is 97% of the request
cost. There was also a burst of about 3,500 requests at intervals of 15 s, the collector's period.
