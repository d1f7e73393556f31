# `CREATE INDEX CONCURRENTLY` exhausted one node after another

Found by an independent tester (a model). A trigram index on 2,100 texts of 4 kB took a node with 256 MiB past 768 MiB. The proxy resumed the build on the next node, until four had died.

**Cause.** A transaction of the build was bounded only by its 2,048 rows, and kept all their entries until its end. Eight run at a time.

**Fix.** It also ends once its entries reach the bounds of a `Batch`, 8,192 entries or 512 KiB. The other rows are returned like locked ones, for a later transaction. The first row is always indexed, so the build advances.

**Rejected.** Flushing within the transaction bounds the batch, but not the lock table, and it would hold the row locks for as long as the upload takes.

**Cost.** The rows that do not fit are indexed one transaction at a time, so a build with large entries takes a storage round per 512 KiB.

**Test.** `sim.TestConcurrentIndexBuildBoundsEachTransactionByBytes`.
