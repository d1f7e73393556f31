# A continuous backup exited at its start if an expired object could not be deleted

Found by an independent tester (a model).

**Cause.** Any error of the first snapshot ended the command, also one that followed the storing of that snapshot.

**Fix.** Such an error is printed, as at every later snapshot, and none of them is called failed.

**Cost.** None.

**Test.** `TestContinuousBackupOutlastsARefusedDeletion`.
