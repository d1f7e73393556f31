# The list-append test finds a cycle on PostgreSQL

Found by CI. `appendload.TestOnPostgreSQL` runs the workload on PostgreSQL, to show that the checker accepts a correct history. It reported a
`dependency_cycle`, and a `real_time_cycle` in 1 of 840 further runs with 12 at a time. Each cycle had a transaction that waited 1 s for a lock.

**Cause.** The checker was right, and Spate takes no part in this test. PostgreSQL 18.6 with `max_connections=600` commits this write skew at the serializable level:

1. A reads row 1.
2. B reads row 2, updates row 1 and commits.
3. 20,000 unrelated serializable transactions commit.
4. A updates row 2 and commits.

With 0 or 100 transactions in step 3, A gets 40001. The probable cause is that PostgreSQL summarizes committed transactions once its table of them is full; that was not confirmed
in its source. In CI, the tests of other packages supplied step 3 on the same server.

**Fix.** `scripts/check-races` runs that package alone. The test and its checks are unchanged.

An independent tester (a model) confirmed it. The skew starts after about 4,400 commits with CI's `max_connections=400`, and 1,400 with 100. A whole run of the test had about 2,000.
It failed in 8 of 653 runs on a shared server with `max_connections=30`, and in none of 1,743 with 2,500.
