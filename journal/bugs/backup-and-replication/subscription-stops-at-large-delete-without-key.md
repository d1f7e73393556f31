# A large change of a table without a key stopped a subscription

Found by an independent tester (a model). A `DELETE` of 300,000 rows gave 54000 at each retry.

**Cause.** The scan for each batch created a savepoint. Only the writes since the last savepoint can go to files, so the earlier ones filled the lock table.

**Fix.** The savepoint is released after the scan. Reusing one savepoint would hide the earlier batches from later scans.

**Test.** `TestSubscriptionAppliesALargeChangeOfATableWithoutAKey`.
