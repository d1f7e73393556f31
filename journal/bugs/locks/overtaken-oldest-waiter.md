# Younger transactions keep overtaking the oldest waiter for a row

Found by [generated SQL](../../decisions/generated-concurrent-sql.md), in 3 of about 4,100 seeds. The oldest transaction waits for a row. Younger ones take it, deadlock
with that transaction, abort and take it again, for 2 minutes or until a client disconnects. That violates I14.

| Seed | How they overtake | Retry locks |
|---|---|---|
| First | `FOR KEY SHARE` never queues, and a holder of any lock on a row precedes its queue. `sim.TestKeyShareHolderQueuesBehindOlderUpdate` covers that. | Off |
| Second | Probably: an exclusive request may take a free row before the first waiter has woken, and the deterministic scheduler lets it win every time | Off |
| Third | Not established. Interactive transactions update overlapping sets of rows on four nodes. | On |

## What failed

A holder of `FOR KEY SHARE` was given precedence only over waiters that exclude keys. But a `DELETE` then deadlocked with the holder's update, apparently because
it takes a plain exclusive lock and waits for the holder only when it writes. `sim.TestKeyShareHolderPrecedesDeletionThatWaitsForIt` guards against that.

[One queue rule](../../decisions/queue-rule.md) has since closed the first two ways.
