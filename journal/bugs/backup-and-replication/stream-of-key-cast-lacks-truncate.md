# A cast that changed key values was streamed without TRUNCATE

Found by an independent tester (a model), in the fix of [stream-sends-write-after-rename-under-old-name](stream-sends-write-after-rename-under-old-name.md). `USING id::varchar(3)` or `TYPE text USING id::int` was sent as deletes and inserts, which stopped a subscriber that had migrated first. Release 0.5.0 has the bug.

**Cause.** Any single cast counted as keeping the values, and so did any change between text types.

**Fix.** The rewrite compares each key value with its result, and records whether one has changed.

**Failed attempts.** Two fixes judged by the statement's text, and a further tester (a model) broke each.
The first counted every cast to another type name and every lower length limit; the needless `TRUNCATE` stopped a subscriber with a foreign key: key-type-change-without-new-values-stops-subscriber.
The second counted only casts that lower the limit. That still stopped it if no value was too long (narrowing-key-cast-without-new-values-stops-subscriber), and missed the limit of `name` (key-cast-to-name-lacks-truncate).
The stream also still took any new modifier of a numeric or timestamp key for a conversion, which another tester (a model) found: widening-numeric-key-stops-subscriber. It now relies on the comparison whenever the type is the same.

**Cost.** One comparison for each rewritten key.

**Without deletes.** If `publish` had `insert` but lacked `delete`, a consumer that had not converted its keys kept each old row beside the new one, also with `truncate`. One that had converted them stopped at a duplicate.
A rewrite now gives 0A000 at the first changed key, under the publications that refuse an `UPDATE` of a key. It compares the columns of the committed primary key, because migrations drop the key first and add it again.

**Tests.** `TestStreamResendsATableAfterACastThatChangesItsKeys`, `TestRewriteFailsIfItsPublicationLacksAMessage`.
