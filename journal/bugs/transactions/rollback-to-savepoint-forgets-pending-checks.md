# A rollback to a savepoint forgot earlier deferred checks

Found by an independent tester (a model). After `ROLLBACK TO` or a caught exception, `ALTER TABLE` and `TRUNCATE` accepted a table with pending
deferred checks, where PostgreSQL gives 55006. The checks still ran at the commit.

**Cause.** The set of tables with pending checks had no positions, so every rollback cleared it.

**Fix.** Each entry has the position of its first change. A rollback removes the later ones, and restores those that a later `SET CONSTRAINTS` removed.

**Cost.** None.

**Test.** `sim.TestRollbackToSavepointKeepsEarlierPendingChecks`.
