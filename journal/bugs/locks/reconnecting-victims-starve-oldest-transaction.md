# Deadlock victims that reconnect starve the oldest transaction

Found by an independent tester (a model). The oldest transaction updated a row and then deleted a parent row. Eight younger ones locked the parent
`FOR KEY SHARE`, updated the first row, and retried on a new connection after each `40001`. The deletion waited until they stopped, after 12 s and
over 600 aborts. So it does at d124d5a.

**Cause.** [Only a transaction with two conflicts](deadlock-victims-starve-oldest-transaction.md) queues behind the deletion, and conflicts are counted
per connection. Requests with [`NOWAIT` or `SKIP LOCKED`](key-share-retry-skips-unlocked-row.md) never queue.

**Not attempted.** Queueing first attempts. They cannot be told from the other users of a busy parent row, which would get
[waits and deadlocks that PostgreSQL does not have](key-share-stream-starves-delete.md).

**Fix.** [Bounded overtaking](../../decisions/queue-rule.md).

**Test.** `sim.TestReconnectingVictimsDoNotStarveOldestTransaction`.
