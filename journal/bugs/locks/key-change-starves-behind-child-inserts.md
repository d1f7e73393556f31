# An UPDATE of a key starved behind inserts of children

Found by an independent tester (a model). Beside 12 sessions that kept inserting children, an update of the referenced key waited until the load ended; a `DELETE` took 0.5 s.
For inserts it is a regression of [the locks of foreign-key checks](../../decisions/foreign-key-locks.md). Beside `FOR KEY SHARE`, 0.5.0 has it too.

**Cause.** An update meets the holders of the keys only at its write. It waited for them as for readers, outside the row's queue, and [the queue rule](../../decisions/queue-rule.md) holds new ones back only for a waiter in it.

**Fix.** The rule covers such a write. Once the readers that blocked it after 100 ms are gone, younger transactions that would lock a changed key wait behind it, as retries already did.
That is decided at the owner, so it covers upserts, `MERGE` and referential actions.

**Failed attempt.** Moving the write into the queue, with the request of `FOR UPDATE`. A retry that had a range lock around the row then waited behind the write that had to wait for it.

**Cost.** A flag in each lock.

**Test.** `sim.TestKeyShareBypassesDeletionOnlyWhileItsFirstHoldersRemain`.
