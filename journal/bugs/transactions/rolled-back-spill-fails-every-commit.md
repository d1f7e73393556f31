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

A Bloom filter of the spilled keys limits these reads to the keys themselves, so a write between them is no conflict. It takes up to 2 MiB
per spilling transaction and node; a false positive, which becomes likely beyond about one key per byte, gives a safe 40001. Keeping the dropped
files for exact validation was rejected, because a loop of rolled back statements would retain storage without bound.

`TestRolledBackSpillIsValidatedOnlyInOwnedPartitions` and `TestRolledBackSpillConflictsOnlyWithItsOwnKeys` show it.
