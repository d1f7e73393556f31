# A transaction's own new publication sent half of its earlier key update

Found by an independent tester (a model). A slot followed the name of a dropped publication. One transaction updated a primary key, created that publication without `insert` or `delete`, and wrote the table again.
The consumer lost the row or had it twice, without an error.

**Cause.** `AdmitLaterWrite` assumed that no consumer follows a new publication, and so published the earlier writes too. The key update among them had no [record](stream-without-deletes-duplicates-row-with-new-key.md).

**Fix.** The transaction notes a key update without a record (`kv.WritesUnrecordedKeyUpdate`). The later write then gets 0A000 if a publication needs records, as it does after the change of a committed publication.
Refusing every write after a new publication would break migrations that fill a table and publish it. Those are unaffected unless they [update a primary key](key-update-refusal-without-published-row.md) of an older table. Tables of the same transaction are exempt.
This fix missed a [conversion of the key](own-publication-splits-earlier-key-conversion.md) and a [rewrite beside a key update](rewrite-under-new-publication-splits-key-update.md), and [counted other updates](wide-table-update-counts-as-key-update.md).

**Test.** `sim.TestOwnPublicationRefusesLaterWriteOnlyAfterUnrecordedKeyUpdate`.
