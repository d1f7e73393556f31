# An open transaction omits an update that changes no value after a publication change

Open. Found by an independent tester (a model), with a trigger under `COPY`. A transaction begins, another one publishes the table's updates, and the first then updates a row to the values that it has. The stream lacks that update,
which matters only if the consumer's row differs.

**Cause.** `checkPublishedUpdate` writes such an update only if a publication has `update`, and decides that with the transaction's catalog, which can be older than the publication.

**Attempt.** A dependency on an object that publications annotate made a later statement restart with the new catalog. It missed `COPY` and a query that had sent rows, because `Use.IsAffectedBy` ignores annotations for those.
It also [failed statements that cannot restart](unrelated-publication-fails-equal-update.md), so it was undone. Not tried: reading the latest publications without a dependency.

**Test.** `sim.TestKnownBugOpenTransactionOmitsEqualUpdateAfterAPublicationChange`. It has plain updates, which now have the same cause as `COPY`.
