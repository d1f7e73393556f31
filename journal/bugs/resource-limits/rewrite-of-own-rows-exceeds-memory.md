# A transaction that deletes wide rows and inserts them again exceeds its memory

On a node with 160 MiB, a transaction deleted 30,000 rows of 6,000 bytes and inserted them again. The `INSERT` gave 54000. With 2,000 bytes it succeeded, as does the `INSERT` alone.

**Cause.** The last deletions are too small to be spilled, and stay in the lock table. `isSpillable` then refuses the new rows under those keys, because a rollback of the statement must restore the earlier write.

**Open.** The earlier write would have to stay, or be spilled under its own position. Two designs were considered, and neither was built. Spilling the rest of a large statement at its
end adds a file to each, and misses a small `DELETE`. Spilling the earlier write later breaks the order of positions among the files, on which a rollback relies.

**Test.** `sql.TestKnownBugRewriteOfOwnRowsExceedsTransactionMemory`.
