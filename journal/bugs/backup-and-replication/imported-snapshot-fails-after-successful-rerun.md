# A rerun under an imported snapshot left the transaction marked as lost

Found by an independent tester (a model). The first query succeeded on a second node, and the next got 40001.

**Cause.** The loss of a request with a snapshot sets `isLost`. Only the path for later requests cleared it after a successful resend.

**Fix.** The loop that resends a first request restores it. Clearing it there hid the loss of a transaction behind a later Parse, which `TestLostTransactionIsReportedAfterParse` caught.

**Test.** `TestImportedSnapshotContinuesAfterItsFirstQueryHasRunAgain`.
