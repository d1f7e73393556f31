# One file that the store refused to delete stopped all collection

Found by an independent tester (a model). After `AccessDenied` for one garbage file, no later file or log was deleted, and the history was not extended.

**Cause.** A cycle began with the files that the previous one had found, and ended at their error without forgetting them. A refusal also canceled the other batches.

**Fix.** The other batches and the rest of the cycle run, and the refusal is logged. The next listing finds the file again.

**Cost.** While such a file exists, every cycle lists the files.

**Test.** `gc.TestUndeletableFileDoesNotStopCollection`.
