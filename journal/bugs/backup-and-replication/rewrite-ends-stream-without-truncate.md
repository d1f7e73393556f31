# A rewrite ended a stream whose publication lacked truncate

The guide stated it as a limit. After `ADD PRIMARY KEY`, or a type change in a table with a full identity, the stream gave 55000 at every retry, and the consumer had to copy all tables again.
After a first fix, an independent tester (a model) found it again with `ADD COLUMN` beside either change, and with a converted value beside a new key or identity.

**Cause.** Both were sent as `TRUNCATE` and all rows, and only the stream noticed that the publication lacked one of them.

**Fix.** One check at the commit compares each rewritten table with its committed version. The transaction tracks which kinds of row write it has made to each table, and a rewrite counts its converted values.
With neither, the commit records that in the catalog, and the stream sends nothing, as PostgreSQL does. Otherwise, if the stream may need `TRUNCATE` and all rows and a publication lacks either, the commit gives 0A000.
A table that was empty is exempt. The record is written last, so a commit without the check can only cause more rows to be sent.

**Failed attempt.** Each rewrite checked itself, and the stream compared checksums of the rows. One statement does not see the net effect: migrations drop the primary key, write, and add the same key again.
The checksums also [hid updates](new-key-omits-update-to-default.md).

**Rejected.** Deletes and inserts would duplicate rows on a consumer that has converted its values first.

**Cost.** Each written row searches a short list. The commit of a schema change that allocates an index decodes the committed catalog, if the database has a publication.
The check knows the kinds of write and not the rows, so it also refuses a transaction that only deletes rows that it has inserted. A transaction of an earlier release still ends such a stream.

**Tests.** `TestCommitFailsIfAStreamCannotSendItsRewrite`, `TestStreamOmitsANewPrimaryKeyThatChangesNoRow`, `TestRewriteFailsIfItsPublicationLacksAMessage`, `TestStreamRefusesARewriteThatNeedsAnUnpublishedOperation`.
