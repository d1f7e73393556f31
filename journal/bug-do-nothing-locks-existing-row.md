# ON CONFLICT DO NOTHING locks the existing row

Found by an independent tester (a model). An open transaction whose insert has done nothing blocks updates and deletions of the existing row, and
other such inserts. In PostgreSQL it blocks nothing. The bug is open.

**Cause.** `DO NOTHING` shares the exclusive read of `DO UPDATE`.

**Failed attempt.** The owner locked an absent key exclusively, and of a present one only its existence, as a foreign key does. Transactions that went
on to write the row then upgraded a shared lock, which [starved other writers](bug-do-nothing-holders-starve-row-writer.md) and
[deadlocked with deletions](bug-do-nothing-then-delete-deadlocks.md). Overlapping holders also [starved deletions](bug-do-nothing-stream-starves-delete.md).
These are worse than a wait for one transaction, so the change was reverted.

**Rejected.** Validating the read without a lock would turn a deletion's wait into `40001` for the inserter.

**Test.** `sim.TestKnownBugDoNothingLocksExistingRow` passes while the bug shows.
