# A large `UPDATE` conflicts with readers of other columns

Found by an independent tester (a model). A reader of `price` got 40001 after an update of `view_count` in 100,000 rows, but not in 1,000.

## Cause

Bulk files stored every row as a change of all columns.

## Fix

A spill, and the files that a large commit writes, keep each write's columns. Several writes of one key store their union, because a missing
bit would hide a conflict. Records already had the field. Cost: 8 bytes per buffered write, and a varint per updated row.

`TestIngestedWritesConflictOnlyOnChangedColumns` and `TestMergedBulkKeepsLastWriteAndEveryChangedColumn` show it.
