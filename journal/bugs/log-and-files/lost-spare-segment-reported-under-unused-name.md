# A lost segment was reported under a name that it never had

Found by an independent tester (a model). A retry had stored a segment under `_spare/`. After its loss, recovery asked the operator to restore the other name, which no version of the bucket had.

**Cause.** The errors for a segment, a body, an entry and a slot of a legacy log named only the first of the object's names. Nothing records which one was used.

**Fix.** Each such error lists all names.

**Cost.** None.

**Test.** `wal.TestErrorOfLostObjectHasEveryNameThatItMayHaveHad`.
