# `CREATE INDEX CONCURRENTLY` exhausted one node after another

Found by an independent tester (a model). A trigram index on 2,100 texts of 4 kB took a node with 256 MiB past 768 MiB. The proxy resumed the build on the next node, until four had died.

**Cause.** A transaction of the build was bounded only by its 2,048 rows, and kept all their entries until its end. Eight run at a time.

**Fix.** It also ends once its entries reach the bounds of a `Batch`, 8,192 entries or 512 KiB. The next transaction starts at the first row that did not fit, with about as many rows. The first row is always indexed, so the build advances.

**Rejected.** Flushing within the transaction bounds the batch, but not the lock table, and it would hold the row locks for as long as the upload takes.

**Failed attempt.** The first fix returned the other rows like locked ones, which are indexed one transaction at a time. An independent tester (a model) measured builds that were 2 to 8 times slower: concurrent-index-of-large-entries-runs-serially.

**Cost.** At most eight transactions of 512 KiB wait for storage at a time. A GIN build of 4,000 rows with up to 400 elements took 7 s instead of 3 s on a busy machine, as another tester (a model) measured: concurrent-gin-build-is-slower-than-release.

**Test.** `sim.TestConcurrentIndexBuildBoundsEachTransactionByBytes`, `sim.TestConcurrentIndexBuildOfLargeEntriesOverlapsItsCommits`.
