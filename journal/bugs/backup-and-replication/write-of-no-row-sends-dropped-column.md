# A write of no row made the stream send a dropped column

Found by an independent tester (a model), in the fix of [stream-loses-changes-before-drop-column-with-full-identity](stream-loses-changes-before-drop-column-with-full-identity.md).
After a `DELETE` that matched nothing, `DROP COLUMN` and an `UPDATE`, a subscriber that had dropped the column first stopped with "missing replicated column".

**Cause.** A table counted as written if a statement had taken its lock for writing.

**Fix.** The transaction records the writes of rows, and forgets those that it rolls back.

**Cost.** Each written row searches a short list.

**Test.** `TestWriteOfNoRowDoesNotSendADroppedColumn`.
