# A transaction's own new publication sent half of its earlier conversion of the primary key

Found by an independent tester (a model). A slot followed the name of a dropped publication. One transaction converted the key with `USING id + 100`, created that publication without `insert` or `delete`, and wrote the table.
The consumer lost all rows or had each twice, without an error, also with 0.5.0.

**Cause.** [`AdmitLaterWrite`](own-publication-splits-earlier-key-update.md) knew only of updates. Comparing `KeyConversionCount` was not enough: the rewrite of an unpublished table did not count a conversion such as `int` to `numeric`.

**Fix.** Every rewrite of an older table compares the keys, and the later write gets 0A000 if the count has changed and a publication lacks `insert` or `delete`.
**Cost:** two key encodings per converted row of an unpublished table, not measured.

**Test.** `sim.TestOwnPublicationRefusesLaterWriteOnlyAfterUnrecordedKeyUpdate`.
