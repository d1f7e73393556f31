# One large `UPDATE` exceeds the transaction limit if rows keep their values

Found by an independent tester (a model). `UPDATE` of 400,000 rows gave 54000 if it changed nothing, or reused the unique keys that it
freed.

## Cause

Only a lock with exactly one write could leave the lock table.

## Fix

A statement's net effect on each key is spilled. From half of the limit, so are its exclusive locks without a write, under an index of their
own that is never ingested. Writing unchanged rows back was rejected: it makes conflicts and versions that a small statement does not.

Cost: a `SELECT ... FOR UPDATE` of that size also spills, so its partitions do not move until it ends.

`TestLocksWithoutWritesAndRepeatedWritesSpill` shows it.
