# A FOR KEY SHARE cursor omitted rows

Found by an independent tester (a model). About 5% of the cursors lacked rows whose other columns were being updated.

**Cause.** The cursor reads each row twice to detect its own transaction's changes, and compared all bytes. The lock
covers only the selected columns.

**Fix.** It compares those columns.

**Cost.** Such a cursor returns a row in which its own transaction has changed only other columns. PostgreSQL omits it.

**Test.** `TestKeyShareCursorKeepsRowsWhoseOtherColumnsChange` commits an update between the two reads.
