# A store that became full during a backup stayed full

Found by an independent tester (a model). A backup suspends the deletion of files while it reads its instant. If the store became full then, no write committed again.

**Cause.** Ending the suspension, also after its 5 minutes, needed an update of the registry, which the full store refused.

**Fix.** Those updates use [the reserve](canceled-load-keeps-store-full.md). For stores without one, the collector ignores a backup's suspension once that has expired or the store is full.
That is safe for a backup, which starts again if it misses a file. It is not safe for a branch, which would become ready without its files, so that still needs the conditional update.
`spate branch create` now stops and cleans up when the store becomes full at any step, instead of pinning every file for 5 minutes.

**Wrong guess.** The first test relied on the history to pin the files, but no base had them, so it demanded more space than any fix could free.

**Cost.** A backup in a full store can start again.

**Test.** `sim.TestPinOfBackupDoesNotKeepStoreFull`, with and without a reserve.
