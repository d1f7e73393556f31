# A rewrite beside a key update was not refused under the transaction's own new publication

Found by an independent tester (a model). A slot followed the name of a dropped publication. One transaction created that publication without `insert` or `delete`, updated a primary key and rewrote the table.
The consumer lost the row or had it twice, without an error, also with 0.5.0.

**Cause.** `findPublishedRewrite` assumed that no consumer follows a new publication.

**Fix.** The commit checks a new publication for key updates like a committed one. Checking its other rewrites too [refused ordinary migrations](new-publication-refuses-primary-key-migration.md).
**Cost:** such a transaction gets the 0A000 of the guide even if no slot exists.

**Test.** `sim.TestOwnPublicationRefusesLaterWriteOnlyAfterUnrecordedKeyUpdate`.
