# Sharing a write rate limit

Subject: Log, fence and freshness

## Problem

One partition of an S3 bucket takes 3,500 writes a second, deleted objects included: 58 per node on 60 nodes, and 12 on 300. The store does not know which requests matter. An independent
reviewer (a model) measured a p99 of 9 s once collection began, and a failover that had not finished after 40 s.

`TestCollectionAndFailoverShareAWriteLimitWithCommits` reproduces both on three nodes in virtual time.

## Changes

Each row adds one, on the log with a head. The first three are one run each, and the last is the range of four.

| Change | 58 writes/s: p99 during collection | Failover | 12 writes/s: p99 | Failover |
|---|---|---|---|---|
| Before | 1.2 s | | 36 s | |
| The slot interval may grow to 400 ms instead of 100 | 0.50 s | | 38 s | |
| The collector deletes evenly, at a fifth of the accepted PUT rate, while any process reports refusals | 0.12 s | 3.0 s | 0.9 to 2.3 s | 78 s |
| Probes are not retried; shorter back-offs for state, seals and logs; smaller steps of the interval | 0.13 to 0.14 s | 1.5 s | 0.68 to 0.85 s | 5.9 to 7.1 s |

The 78 s were an overload that sustained itself. The 192 PUTs of the atomicity check stalled the logs. The controller then tested storage for each stalled log ten times a second, with a PUT and a delete
that were both retried, and those took 80% of the limit. A probe now overwrites one name, and a refusal is its result. A retried racer was useless anyway, since it is no longer concurrent.
The check therefore detects less under a limit, as it did before.

With [the quorum ring](quorum-ring.md), 12 runs gave 0.10 to 0.14 s and a failover of 0.4 to 0.5 s at 58 writes/s, and 0.43 to 0.58 s and 0.7 to 1.6 s at 12. Its steps are a sixth of the interval, up to three per slot.
Six real nodes at 1,000 requests/s for 3 minutes had a worst window of 144 ms at 58 writes/s, and of 961 ms at 12, where most seconds had a p99 of 0.2 to 0.4 s. Two killed nodes were recovered in 0.6 and 1.4 s. Each is one run on a busy machine.

A fixed share was a wrong guess. An independent tester (a model) refused one request in 1,000 without any limit, and garbage grew without bound. The share now doubles with each 20 s of backlog.

## Not kept

| Option | Why |
|---|---|
| Stop collection while logs are throttled | A log adapts until it meets the limit, so it is always throttled a little, and nothing would be deleted. |
| Let the collector back off on its own refusals | It would get the share of a few logs, whatever the number of nodes. |
| Lengthen the interval for every refusal | The retries of the first backlog made it overshoot: a p99 of 174 ms, against 94 ms with at most two steps per slot. |
| Let the controller assign intervals | Not built. Logs that see the same share of refusals settle at the same rate, and do so without a controller. |
