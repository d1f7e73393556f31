# A deadlock with the commit of ADD COLUMN lasts 4 s

Found by an independent tester (a model). A migration updated a row and added a column, and an older transaction that used `*` waited for that row. The migration's
`COMMIT` took 4.1 s instead of dab598b's 0.3 s, and other writers of the table waited for up to 2.1 s at a time. The older transaction gets 40001 in both.

**Cause.** Deadlock detection [no longer follows the timed wait at a gate](concurrent-index-holds-catalog-lock-during-load.md), so all four gates run to their timeouts.

**Open.** It is a cost of that fix, and within the documented waits of `ADD COLUMN`. Two changes were rejected by reading the code. Committing as soon as the wait between two gates finds the deadlock
also fails the holders that are not part of it. Making that wait the oldest transaction, so that the holder is the victim, can hide the cycle: a probe from another node
sees the priority of the waiter's parent. The probe would have to name the holder through which it left.
Skipping to the last gate after such a deadlock was rejected too: the stall would still be 2.3 s, and the other holders would get 2 s instead of 3.5 s to end.

**Test.** `sim.TestKnownBugDeadlockWithAddColumnLastsUntilGateTimeouts`.
