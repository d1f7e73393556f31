# A cast that changed key values was streamed without TRUNCATE

Found by an independent tester (a model), in the fix of [stream-sends-write-after-rename-under-old-name](stream-sends-write-after-rename-under-old-name.md). `USING id::varchar(3)` or `TYPE text USING id::int` was sent as deletes and inserts, which stopped a subscriber that had migrated first. Release 0.5.0 has the bug.

**Cause.** Any single cast counted as keeping the values, and so did any change between text types.

**Fix.** A cast between text types counts as a conversion if it lowers the length limit, and any other unless it names the column's new type, with the same modifiers.

**Failed attempt.** The first fix also counted `USING id::text`, and a lower limit without a cast, which gives an error instead of truncating. Another tester (a model) showed that the needless `TRUNCATE` stopped a subscriber with a foreign key: key-type-change-without-new-values-stops-subscriber.

**Cost.** A transaction that narrows a text key by a cast, and also deletes and inserts rows, resends the table. Narrowing without a cast that only removes trailing spaces is still sent as deletes and inserts.

**Test.** `TestStreamResendsATableAfterACastThatChangesItsKeys`.

**Open.** If `publish` has `insert` but lacks `truncate` and `delete`, a consumer that has not converted its keys keeps each old row beside the new one.
The statement cannot tell whether a conversion changes a value before it has run, and ending the stream had stopped harmless ones. `TestKnownBugStreamWithoutDeletesDuplicatesAConvertedKey`.
