# ADD COLUMN shifted the values of a stored MERGE

Found by an independent tester (a model). `INSERT VALUES (source.*, 7)` wrote 7 into the next column.

**Cause.** The expansion of stars skipped the values of `MERGE`.

**Fix.** It covers them.

**Cost.** None.

**Test.** `ddl.TestChangeThatKeepsMeaningIsAccepted`.
