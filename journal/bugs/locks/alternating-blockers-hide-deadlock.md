# Alternating blockers hide a deadlock

**Found by** CI: seed 2 of `TestRandomContention`, which has no faults, failed in 19 of 480 runs. A transaction was the victim of a
deadlock in all of its 40 attempts, while the rows of two older transactions stayed locked.

**Cause.** The two older transactions were in a cycle across nodes. The younger of them added to a counter in a range that the other had
locked. A delta leaves the row's queue while it waits for a reader, so a third transaction locked the row. The waiter sent its probe,
repeated its step and now waited for that transaction. Every change of the blocker began a new wait number, so the returning probe was
ignored. The third transaction met the same reader, aborted as the youngest of a longer cycle, and ran again.

**Fix.** The wait number changes only when the wait for a key begins or ends. It already stayed the same while the holders of a row changed.

**Cost.** If the blocker ends while a probe returns, and the waiter then waits for another on the same key, it can abort without need.
That was already true of every other edge of a cycle.

**Test.** `TestDeadlockIsFoundWhileBlockerOfWriterAlternates` fails in 20 of 20 runs without the fix. Its first version passed without the fix,
because it used a put, which keeps the row's lock while it waits. With the fix, the unchanged seed passed 720 of 720 runs.
