# A transaction that deletes wide rows and inserts them again exceeds its memory

On a node with 160 MiB, a transaction deleted 30,000 rows of 6,000 bytes and inserted them again. The `INSERT` gave 54000. With 2,000 bytes it succeeded, as does the `INSERT` alone.

**Cause.** The last deletions are too small to be spilled, and stay in the lock table. `isSpillable` then refuses the new rows under those keys, because a rollback of the statement must restore the earlier write.

**Rejected.** Spilling the rest of a large statement at its end adds a file to each, and misses a small `DELETE`. Spilling the earlier write when the later one arrives breaks the order of
positions among the files, on which a rollback relies.

**Fix.** Before the first spill of a statement that inserts rows, no file has its position yet. The deletes of up to eight earlier statements, with at least 256 each, go to files then, each under its own
position. Their locks stay in the table.

**Open.** The same holds for wide rows that replace a few deleted ones, or narrow ones that the transaction has written. Spilling every earlier write would add a file per statement to each transaction with a large one.

**Cost.** Up to eight more files for such a statement, each awaited. A rollback of those deletes validates their key range, as for any spilled write.

**Test.** `sql.TestWideRowsAreDeletedAndInsertedAgain` and `sql.TestKnownBugRewriteOfOwnRowsExceedsTransactionMemory`. Generated SQL reaches the new path 32 times in 160 seeds.
