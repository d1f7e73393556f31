# A restore of the last snapshot continued an interrupted one of an earlier snapshot

Found by an independent tester (a model). After `restore --at EARLIER` and Ctrl-C, the command without `--at` succeeded with the earlier snapshot.

**Cause.** A regression of [continuing an interrupted restore](interrupted-restore-cannot-continue.md): the marker did not say whether its snapshot had been asked for as the last one.

**Fix.** The marker ends in `/latest` if so, and only then may a command without `--at` continue with a snapshot that is no longer the last. A marker of 0.5.0 lacks the suffix, and so errs toward a refusal.

**Cost.** None.

**Test.** `sim.TestRestoreOfLastSnapshotDoesNotContinueEarlierOne`.
