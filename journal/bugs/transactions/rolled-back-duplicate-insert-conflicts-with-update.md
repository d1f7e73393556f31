# A rolled-back duplicate insert conflicted with updates of the existing row

Found by an independent tester (a model), in [the fix for kept locks](../locks/savepoint-rollback-keeps-locks.md). After `23505` and
`ROLLBACK TO`, another session's update of any column of that row gave `40001` at the commit.

**Cause.** Each released exclusive lock became a read of all columns, but the insert had seen only that the key exists.

**Fix.** A lock records whether a request other than a duplicate insert has taken its exclusive mode. If none has, only the row's existence
and the columns of its shared mode are validated. Plain reads of the row are tracked separately, with or without the lock.

**Rejected.** A shared lock for the duplicate insert would let two exception handlers that delete the row deadlock.

**Cost.** One flag per lock. A transaction that goes on to select the row still conflicts on the columns that it selects.

**Test.** `sim.TestRolledBackDuplicateInsertValidatesOnlyExistence`.
