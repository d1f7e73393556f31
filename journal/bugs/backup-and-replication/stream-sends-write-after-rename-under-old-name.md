# The first record of earlier writes misrouted later ones

Found by an independent tester (a model), in the fix of [stream-sends-changes-made-outside-the-publication](stream-sends-changes-made-outside-the-publication.md).

| Find | How it showed | Fix |
|---|---|---|
| stream-sends-write-after-rename-under-old-name | After an `UPDATE` of no row and a rename, a write went to the table with the old name | A later write removes the recorded definition, so the final one applies |
| stream-loses-backfill-of-replaced-column | `ADD`, backfill, `DROP` and `RENAME` sent the values to the column that the subscriber then dropped | The record has the whole definition. A later write gives 0A000, since no name is right for both. |
| stream-loses-changes-before-drop-column-with-full-identity | A subscriber without the key matched no row | The recorded definition, for every full identity |
| stream-omits-truncate-before-drop-table | A dropped table had the definition from before the transaction | The recorded definition |
| update-then-add-column-truncates-subscriber, insert-then-add-column-is-refused-without-truncate | `ADD COLUMN` with a default caused `TRUNCATE` or 0A000 | It needs no record: the consumer has the same default |
| upgrade-loses-backlog-before-publication-change | A transaction of 0.5.0 has no record, so its writes before `DROP TABLE` of a publication were omitted | The catalog says whether records are kept |
| upgrade-drops-generated-key-from-stream | An existing subscriber got a NULL key | Only new publications omit generated keys |
| widened-key-ends-stream-without-truncate | `int` to `bigint` beside a delete and an insert ended the stream | Integers and texts keep their values, also under a plain cast. Without `truncate`, a conversion is deletes and inserts. |
| stream-misorders-updates-before-drop-of-unique-index | Only the final indexes ordered the updates | The earlier ones count too |

**Cause.** A statement that may write counted as a write, only the table's name was recorded, and nothing noticed a later write. `TRUNCATE` and all rows had looked like the safe answer to any doubt, but foreign keys refuse it.
The stream now departs from the final catalog only if every statement that may write precedes the change.

**Cost.** A write that follows such a change in its transaction writes the catalog once.

**Tests.** `TestStreamHasEachWriteAsItsTableWasPublishedThen`, `TestStreamFollowsAMigrationThatAlsoWrites`, `TestStreamKeepsTheRulesOfAnEarlierRelease`, `TestStreamWithoutDeletesOrdersTheUpdatesOfUniqueKeys`.
