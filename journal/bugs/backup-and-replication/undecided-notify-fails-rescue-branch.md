# A transaction that was prepared at a crash fails the branch that replaces a lost checkpoint

Found by an independent tester (a model). It shows that [the fix for a lost checkpoint](lost-object-of-present-fails-earlier-branch.md) is incomplete: with commits that notify at the time of the crash, `spate branch create --at` still fails, after 30 s.

**Cause.** The sequences then come from a replay of the history to its end. That waits for the outcome of any prepared transaction with a system row, and no node is left to decide it.

**Fix.** That replay counts a transaction without an outcome as committed, and an undecided slot as part of its log. Only the sequence counters are taken from it, and a counter never decreases, so that can only skip values.

**Rejected.** Counting votes needs the history's packs, which lack them. Ignoring the transactions that write no counter would still wait for a reservation, which is often prepared behind another.

**Cost.** None.

**Test.** `sim.TestUndecidedSystemWriteDoesNotFailBranchWithoutCheckpoints`.
