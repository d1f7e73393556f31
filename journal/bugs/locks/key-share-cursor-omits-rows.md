# A FOR KEY SHARE cursor omitted rows

Found by an independent tester (a model). About 5% of the cursors lacked rows whose other columns were being updated.

**Cause.** The cursor reads each row twice to detect its own transaction's changes, and compared all bytes. The lock
covers only the selected columns.

**Fix.** It compares those columns. That missed its own transaction's updates of other columns, and any comparison misses a change that a later
one reverts. So while a locking cursor is open, the transaction also records the key of each row that it updates or deletes in that table.

**Cost.** Those keys stay in memory, and a statement gets `54000` if the node has none left.

**Test.** `TestKeyShareCursorKeepsRowsWhoseOtherColumnsChange` commits an update between the two reads.
`internal/proxy/testdata/own_changes.txt` has the changes of the cursor's own transaction.
