# A cast that changed key values was streamed without TRUNCATE

Found by an independent tester (a model), in the fix of [stream-sends-write-after-rename-under-old-name](stream-sends-write-after-rename-under-old-name.md). `USING id::varchar(3)` or `TYPE text USING id::int` was sent as deletes and inserts, which stopped a subscriber that had migrated first. Release 0.5.0 has the bug.

**Cause.** Any single cast counted as keeping the values, and so did any change between text types.

**Fix.** A cast counts as a conversion unless it names the column's new type, with the same modifiers. So does a text type with a lower length limit.

**Cost.** A transaction that narrows a text key, and also deletes and inserts rows, resends the table.

**Test.** `TestStreamResendsATableAfterACastThatChangesItsKeys`.

**Open.** If `publish` has `insert` but lacks `truncate` and `delete`, a consumer that has not converted its keys keeps each old row beside the new one.
The statement cannot tell whether a conversion changes a value before it has run, and ending the stream had stopped harmless ones. `TestKnownBugStreamWithoutDeletesDuplicatesAConvertedKey`.
