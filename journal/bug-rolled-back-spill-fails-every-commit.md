# After the rollback of a large statement, every commit fails

Found by an independent tester (a model). `SAVEPOINT`, an insert of 100,000 rows, `ROLLBACK TO` and `COMMIT` gave 40001 for a move in 15 of
15 attempts, although nothing moved.

## Cause

The dropped files stood for locks, so their bounds became reads to validate. A bound also covers the partitions of other nodes between its
keys.

## Fix

The rollback clips the bounds of the dropped statements to the partitions that the node owns. These reads start at the rollback, since the
keys were locked until then, and a statement retry discards them with its other reads. Skipping foreign partitions during validation was
rejected, because it would miss one that moved later.

A later write between the dropped keys, in the same partition, still gives a safe 40001. Exact validation would have to keep the dropped
files.

`TestRolledBackSpillIsValidatedOnlyInOwnedPartitions` shows it.
