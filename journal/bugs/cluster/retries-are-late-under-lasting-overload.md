# Under a lasting overload, retries take ten times as long as the mean

Found by an independent tester (a model): while nodes stayed short of CPU time, one client's retries took 49 s.

**Cause.** After 8 s of overload, retries get one credit in 16, so that [most completed requests are on time](../../decisions/early-refusal.md). The number of clients and the capacity fix the mean latency, and the order only distributes it.

**Attempt.** A larger share, with 2,000 connections that retry at once on a node that completes 1,000 requests/s:

| Credits for retries | Longest request | Requests within 500 ms |
|---|---|---|
| 1 in 2 | 3.5 s | 50% |
| 1 in 4 | 6.5 s | 75% |
| 1 in 8 | 12.6 s | 87% |
| 1 in 16 | Over 20 s | Over 90% |

**Open.** Halving the longest request doubles the late ones, so the share is unchanged.

**Test.** `admission.TestKnownBugDemotedRetriesTakeTenTimesAsLong`.
