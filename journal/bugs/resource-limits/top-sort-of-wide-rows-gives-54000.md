# ORDER BY ... LIMIT 1 over wide rows gave 54000

Found by an independent tester (a model).

**Symptom.** It failed on 1,000 rows of 32 kB, on a node with 256 MiB.

**Cause.** A bounded sort discarded rows only once it had 1,024 too many.

**Fix.** It also does so when it holds twice the needed rows and a sixteenth of the statement's memory.

**Cost.** None.

**Test.** `TestBoundedSortOfWideRowsFitsInMemory` in `internal/sql`.
