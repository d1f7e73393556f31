# The checker of claims ignored the requests of disconnected clients

**Found by** `TestGeneratedClaims`, in about one of eight runs: `claim-scans` reported a claim that omitted a free seat which no client had asked to lock.

**Cause.** The checker ended a transaction when its client closed the connection. As in PostgreSQL, the request that was already sent keeps running, and its locks are requested ones.
In both full histories that were read, such a client had sent a claim of one seat in that section and disconnected 14 to 16 ms before the reported claim, which omitted exactly the lowest free seat.
The report had hidden those transactions, because it used the same end.

**Fix.** The proxy reports when it has sent the rollback of a closed session, and the checker counts the locks until then. Seed 17 failed in 2 of 300 runs before, and in 0 of 1,440 afterwards.

**Wrong guesses.** The owners' selection of rows in unindexed order, and a subquery that locks a row which it then rejects. The failing claim was always the unindexed one only because its `LIMIT 24` makes every omission visible.
