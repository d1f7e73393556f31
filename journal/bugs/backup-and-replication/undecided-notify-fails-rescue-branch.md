# A transaction that was prepared at a crash fails the branch that replaces a lost checkpoint

Found by an independent tester (a model). It shows that [the fix for a lost checkpoint](lost-object-of-present-fails-earlier-branch.md) is incomplete: with commits that notify at the time of the crash, `spate branch create --at` still fails, after 30 s.

**Cause.** The sequences then come from a replay of the history to its end. That waits for the outcome of any prepared transaction with a system row, and no node is left to decide it.

**Open.** A cut can count the votes itself, but not from the history's packs, which lack them. Ignoring undecided transactions that write no sequence would cover most cases; it was not tried.

**Test.** `sim.TestKnownBugUndecidedSystemWriteFailsBranchWithoutCheckpoints`.
