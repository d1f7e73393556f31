# ON CONFLICT DO NOTHING locks the existing row

Found by an independent tester (a model). An open transaction whose insert has done nothing blocks updates and deletions of the existing row, and
other such inserts. In PostgreSQL it blocks nothing.

**Cause.** `DO NOTHING` shares the exclusive read of `DO UPDATE`.

**Failed attempt.** The owner locked an absent key exclusively, and of a present one only its existence, as a foreign key does. Transactions that went
on to write the row then upgraded a shared lock, which [starved other writers](do-nothing-holders-starve-row-writer.md) and
[deadlocked with deletions](do-nothing-then-delete-deadlocks.md). Overlapping holders also [starved deletions](do-nothing-stream-starves-delete.md).
These are worse than a wait for one transaction, so the change was reverted.

**Fix.** The owner locks an absent key, and only validates the existence of a present one. It waits for an open insert or deletion, as PostgreSQL does.

**Cost.** If the row is deleted before a transaction that writes commits, that one gets `40001`.

**Tests.** `sim.TestDoNothingValidatesOnlyExistence`, `sim.TestDoNothingWaitsOnlyForInsertOrDelete`.
