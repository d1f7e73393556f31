# A rewrite ended a stream whose publication lacked truncate

The guide stated it as a limit. After `ADD PRIMARY KEY`, or a type change in a table with a full identity, the stream gave 55000 at every retry, and the consumer had to copy all tables again.

**Cause.** Both were sent as `TRUNCATE` and all rows, and only the stream noticed that the publication lacked one of them.

**Fix.** After a change of the key's columns, the stream compares an order-independent checksum of the rows before and after. If it is equal, it sends nothing, as PostgreSQL does. That also spares a subscriber with foreign keys the `TRUNCATE`.
A rewrite that changes a value under a full identity gives 0A000 if a publication has `update` and lacks `truncate` or `insert`.

**Rejected.** A flag in the catalog that says "no row was written" would lose rows if any write failed to clear it. Deletes and inserts would duplicate rows on a consumer that has converted its values first.

**Cost.** Such a stream reads the table twice more.

**Tests.** `TestStreamOmitsANewPrimaryKeyThatChangesNoRow`, `TestRewriteFailsIfItsPublicationLacksAMessage`.

**Open.** If the transaction also changes rows, the stream still ends with 55000. A statement cannot refuse that: migrations drop the primary key, write, and add the same key again, which the stream can send.
It needs a check at the commit. `TestKnownBugWriteBesideARewriteEndsAStreamWithoutTruncate`.
