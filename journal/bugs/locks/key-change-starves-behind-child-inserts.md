# An UPDATE of a key starved behind inserts of children

Found by an independent tester (a model). Beside 12 sessions that kept inserting children, an update of the referenced key waited until the load ended; a `DELETE` took 0.5 s.
For inserts it is a regression of [the locks of foreign-key checks](../../decisions/foreign-key-locks.md). Beside `FOR KEY SHARE`, 0.5.0 has it too.

**Cause.** An update meets the holders of the keys only at its write. It waited for them as for readers, outside the row's queue, and [the queue rule](../../decisions/queue-rule.md) holds new ones back only for a waiter in it.

**Fix.** A write that changes a column which an open transaction has locked as a key waits in the queue, with the request of `FOR UPDATE`. That is decided at the owner, so it covers upserts, `MERGE` and referential actions.

**Rejected.** A second locking read by the executor, which would cost a round trip for each row whose key changes.

**Cost.** A search of the row's locks, only if one of them has read a changed column.

**Test.** `sim.TestKeyShareBypassesDeletionOnlyWhileItsFirstHoldersRemain`.
