# A concurrent index build skipped an open writer after a connection reset

Found by an independent tester (a model). A unique index became valid without the row of a transaction that had written
before the build, and then accepted its duplicate.

**Cause.** The reset lost the outcome of the change that published the index. The request to wait for earlier writers arrived
while that change was still prepared on the node, so no writer counted as earlier.

**Fix.** That request first waits for the outcome of a prepared schema change.

**Cost.** None.

**Test.** `sim.TestWaitForEarlierWritersFollowsLostOutcome`.
