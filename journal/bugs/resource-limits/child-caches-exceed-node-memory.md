# `AFTER` triggers kept 16 MiB of child keys for each foreign key

Recorded as a cost of [the cache of children](../constraints-and-triggers/after-trigger-rescans-children-per-row.md). A `DELETE` with an `AFTER` trigger and six unindexed foreign keys held 37 MB, whatever the node's memory.

**Cause.** The limit was a constant, and applied to each cache.

**Fix.** The foreign keys of a statement, and the caches of enclosing ones, divide a sixteenth of the node's memory, at most 64 MiB. One still gets at most 16 MiB.

**Cost.** A small node scans an unindexed child table more often.

**Test.** `sql.TestChildCachesOfForeignKeysShareOneLimit`.
