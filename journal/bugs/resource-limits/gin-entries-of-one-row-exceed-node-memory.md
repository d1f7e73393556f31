# The GIN entries of one row exhausted a node

Found by an independent tester (a model). One row with a key of 2,000 bytes and 400,000 array elements took a node with 256 MiB past 768 MiB.

**Cause.** Each entry repeats the primary key. All keys of a row were built before their size was checked, and each kept an outgrown copy of their buffer alive. They were then copied into the `Batch`, which flushed only between rows.

**Fix.** Only the tokens are listed, at 8 bytes each. The size is computed from them, and the keys go straight into the `Batch`, which now also flushes within a row. The limit applies only to new rows, so a row that a larger node has stored can be deleted.

**Rejected.** Moving the check into the loop leaves several copies of up to 64 MiB for each index of the table.

**Cost.** Each token's prefix is encoded twice.

**Test.** `sql.TestGINEntriesOfOneRowAreWrittenInBatches`.
