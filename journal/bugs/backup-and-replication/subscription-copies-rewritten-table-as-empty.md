# A subscription copied a rewritten table as empty

Found by an independent tester (a model). PostgreSQL rewrote a table between the copy's snapshot and its lock. The copy got 0 of 1,000 rows, without an error.
With the same cause, subscription-copy-omits-column-added-during-slot-creation left a column NULL, and subscription-copy-deadlocks-publisher blocked a table of the publisher for good after a `TRUNCATE`.

**Cause.** The copy listed the columns before its slot, which waits for open transactions, and locked the tables after it. A rewritten table is empty for an earlier snapshot.
One connection held all locks while others requested them again, behind a waiting `TRUNCATE`; PostgreSQL cannot see that cycle.

**Fix.** The slot comes first, and the columns are listed in its snapshot. Each chunk locks its table within a savepoint, and compares the OIDs and `relfilenode` of the table and its partitions in the snapshot with the
current ones. If they differ, only that table starts again.
The names of its columns are compared too: a tester of this fix exchanged two between chunks (subscription-copy-mixes-columns-renamed-between-chunks).

Locking before the slot deadlocks with a schema change for which the slot waits. Locking everything with `NOWAIT`, as `pg_dump` does, blocks the publisher for the whole copy, and a periodic `TRUNCATE`
of a small table would restart a large one for ever. A transaction per chunk would fail on a Spate publisher, whose import fails after any schema change.

**Cost.** Two more round trips per 16 MiB. A table that is rewritten more often than it can be copied is never complete.

**Test.** `TestCopyFollowsSchemaChangesOfThePublisher`.
