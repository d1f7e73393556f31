# A new primary key hid an update to a column's default

Found by an independent tester (a model), in the first fix of [rewrite-ends-stream-without-truncate](rewrite-ends-stream-without-truncate.md). One transaction set an added column to its default and changed the primary key. The subscriber kept NULL.

**Cause.** The stream sent nothing if the publisher's rows had the same checksum, but [the consumer's rows may differ](stream-omits-update-to-default-of-added-column.md). A rewrite that keeps the key omitted such an update too, also in earlier releases.

**Fix.** The checksums are gone. The stream omits a new key only if the commit has recorded that no row was written. If it has recorded an update that changes no value, a rewrite is sent with all rows.

**Cost.** Such an update beside a rewrite sends the whole table.

**Test.** `TestRewriteDoesNotHideAnUpdateToADefault`.
