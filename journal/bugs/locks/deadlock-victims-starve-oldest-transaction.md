# Retried deadlock victims starved the oldest transaction

Found by an independent tester (a model). One transaction updated a row and then locked or deleted a parent row. Eight younger ones locked the parent
`FOR KEY SHARE`, updated the first row, and retried after `40001`. None of the nine committed in 20 s. Foreign key checks of transactions
with two earlier conflicts had the same effect on a deletion.

**Cause.** A lock on a row's existence or keys ignores waiters. Each holder was in a cycle with the oldest transaction, aborted, and had the lock again
before the other holders had aborted.

**Fix.** From its third attempt, a transaction takes no new such lock while an older one waits for `FOR UPDATE`, or for readers of a write that
the lock would delay (`findDelayedOlderWaiter`). `FOR KEY SHARE` waits for that transaction. A foreign key check reads without a lock and is
validated, as in a first attempt. All nine commit, the oldest after 0.35 s.

**Rejected.** Queueing every such lock gives first attempts [waits and deadlocks that PostgreSQL does not have](key-share-stream-starves-delete.md).
An ordinary shared lock in the retry would block every update of the parent row.

**Cost.** In that situation, `FOR KEY SHARE` of a third attempt behaves like `FOR SHARE`: it waits, and can be part of a deadlock. `NOWAIT` and
`SKIP LOCKED` [are exempt](key-share-retry-skips-unlocked-row.md).

**Test.** `sim.TestDeadlockVictimsDoNotStarveOldestTransaction`, `sim.TestOnlyKeyShareOfYoungerRetryWaitsBehindDeletion`.
