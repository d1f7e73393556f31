# Suspicions about locks, sequences and sessions that were no bugs

Independent testers (models) listed these from reading, or after one observation. Those that were bugs have entries of their own.

| Suspicion | Result |
|---|---|
| A cancelled or moved `nextval` reserves from the old counter during `ALTER SEQUENCE` | By reading: since [a related fix](../sequences/sequence-repeats-values-after-lost-catalog-lock.md), every update of a counter takes the definition's lock itself. |
| Three more waits do not test for an abandoned holder | By reading: `NOWAIT` and `SKIP LOCKED` never reach the wait behind an older waiter. The other two give up only in a parallel round, whose keys are then locked with a wait. |
| `spate_split` and `ON COMMIT` rely on the catalog lock | By reading: one only refuses, and the other goes on to take the lock. |
| The former owner of the notifications keeps a stale backlog | By reading: that state now expires after 1 s. |
| A request with `LISTEN` is not retried | Run, with `LISTEN` first, last and in the middle: each was retried after a conflict. |
| Notifications of a trigger in `WITH ... INSERT` precede those of the outer query | Run: those of an `AFTER` trigger follow them. |
| A notification that commits while a `LISTEN` is uncommitted is not delivered | PostgreSQL documents that `LISTEN` takes effect at its commit. |
| `ROLLBACK TO` undoes a `SET CONSTRAINTS` of a completed exception block | The block is part of what is rolled back, so that is the documented meaning of a savepoint. |
| The writes of a `WITH HOLD` cursor precede the deferred checks | True. The checks still run on the final rows, so no violation is stored; PostgreSQL would refuse a transaction that the cursor repairs. |
| A `DELETE` with a `lock_timeout` gets 40001, not 55P03, beside a counter update that matched nothing | As designed: [that guard is no requested lock](../../decisions/requested-locks.md). |
| A counter update does not order the sequence values after it | As designed: counter updates of one row run side by side. Return the counter, or lock the row, to order them. |
| Idle `READ ONLY` transactions get 40001 when nodes are killed | Run, with 36 combinations of idle time, first statement and victim: 10 failed, which fits [the known bug](../cluster/quick-reader-is-lost-with-its-node.md), since each had run only one quick statement. |
| A single statement got 40001 once in thousands, under overlapping faults and moves | Not reproduced, and its detail was not recorded. A partition that is unavailable for 2 s gives that error. |
