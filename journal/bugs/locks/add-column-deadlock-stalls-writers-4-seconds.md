# A deadlock with the commit of ADD COLUMN lasts 4 s

Found by an independent tester (a model). A migration updated a row and added a column, and an older transaction that used `*` waited for that row. The migration's
`COMMIT` took 4.1 s instead of dab598b's 0.3 s, and other writers of the table waited for up to 2.1 s at a time. The older transaction gets 40001 in both.

**Cause.** Deadlock detection [no longer follows the timed wait at a gate](concurrent-index-holds-catalog-lock-during-load.md), so all four gates run to their timeouts.

**Not changed.** It is a cost of that fix, and within the documented waits of `ADD COLUMN`. Following that wait again for `ADD COLUMN` alone was not tried.

**Test.** `sim.TestKnownBugDeadlockWithAddColumnLastsUntilGateTimeouts`.
