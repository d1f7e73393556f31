# A rewrite beside a key update was not refused under the transaction's own new publication

Found by an independent tester (a model). A slot followed the name of a dropped publication. One transaction created that publication without `insert` or `delete`, updated a primary key and rewrote the table.
The consumer lost the row or had it twice, without an error, also with 0.5.0.

**Cause.** `findPublishedRewrite` assumed that no consumer follows a new publication. For the same reason, a change of the key's columns under a new one without `truncate` committed, and then stopped the stream.

**Fix.** The commit checks a new publication like a committed one, unless it has `insert`, `delete` and `truncate`: that can send any rewrite, so the default stays exempt.
**Cost:** such a transaction gets the 0A000 of the guide even if no slot exists.

**Test.** `sim.TestOwnPublicationRefusesLaterWriteOnlyAfterUnrecordedKeyUpdate`.
