# A storage node's first scrub skipped the last writes

Found by an independent tester (a model). Two nodes repaired 10 and 11 of 12 corrupt bodies, and replacing the third lost an object.

**Cause.** The scrub took its list of objects before Raft had applied the end of the journal.

**Fix.** It starts once the replica has recovered and is current; see [readiness](store-ready-before-scrub.md).

**Cost.** None.

**Test.** `TestFirstScrubCoversBodiesThatRecoveryAdopts`.
