# `AFTER` triggers kept 16 MiB of child keys for each foreign key

Recorded as a cost of [the cache of children](../constraints-and-triggers/after-trigger-rescans-children-per-row.md). A `DELETE` with an `AFTER` trigger and six unindexed foreign keys held 37 MB, whatever the node's memory.

**Cause.** The limit was a constant, and applied to each cache.

**Fix.** The foreign keys of a statement, and the caches of enclosing ones, divide a sixteenth of the node's memory, at most 64 MiB. One still gets at most 16 MiB.

**Cost.** A small node scans an unindexed child table more often. So does a table with many unindexed foreign keys, since empty child tables get their share too: with 80 of them and one of 400,000 rows, a cascaded
`DELETE` took 35 s instead of 7.6 s on a node with 256 MiB, as an independent tester (a model) measured (empty-child-tables-shrink-child-cache). A shared count of the bytes in use would avoid that; it was not tried.

**Test.** `sql.TestChildCachesOfForeignKeysShareOneLimit`.
