# Ruled out: a write overtakes a commit that was acknowledged without its outcome

Two independent testers (models) suspected it from reading. A commit is acknowledged after 250 ms even if a participant lacks its outcome. If a third node's fast clock gave the commit timestamp,
a later write on that participant could get a lower one, and lose.

**Result.** It does not happen: seven pairs of assignments, increments, upserts, inserts and deletes end with the later write's value, also after a flush, a compaction and a recovery.
The suspicion concerned assignments inside counter updates, which took no lock and no longer exist. Every other write but an increment waits for the prepared one, and increments commute.
The same removal settles the suspicion that a restore from a cluster with a fast clock leaves assignments that outrank later ones.

**A wrong first test.** It delayed only the coordinator's messages. Heartbeats carried the fast clock to the participant within 200 ms, so the test proved nothing. It now asserts that the participant's clock is still behind.

**Test.** `sim.TestWriteFollowsAcknowledgedCommitWithLateOutcome`.
