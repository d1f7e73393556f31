# A function's ledger rows got IDs from before their locks

Found by an independent tester (a model). A function locked six accounts in turn and appended a ledger row for each. The sixth row got ID 7, although the
earlier holder of that account had committed ID 18. So `ORDER BY id DESC LIMIT 1` gave an old balance.

**Cause.** From its fifth value, a statement takes a [surplus](../../decisions/ordered-sequences.md#statements-with-many-rows). All statements of its routines and triggers share that, across their lock requests.

**Fix.** After a lock request, the next `nextval` returns the surplus to the allocator and starts again with single values. Plain inserts and foreign key checks request no lock.

**Cost.** Seconds on a node other than the allocator, over loopback on an overloaded machine, three runs each:

| Statement | Before | After |
|---|---|---|
| A loop with 5,000 times `UPDATE` and `INSERT` | 0.12 to 0.38 | 0.68 to 0.95 |
| The same as `WITH ... UPDATE ... INSERT` | 0.08 to 0.14 | 0.10 to 0.13 |
| 20,000 rows with `ON CONFLICT DO NOTHING` | 0.20 to 0.26 | 0.32 to 0.36 |

So the loop pays a round trip per iteration, which `CACHE 2` avoids. Keeping the surplus unless the lock request has waited would be wrong: a holder can come and go before the request.

**Test.** `sim.TestSurplusValuesDoNotOutlastLockRequest`.
