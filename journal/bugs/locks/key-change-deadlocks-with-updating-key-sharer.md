# An update by a holder of FOR KEY SHARE deadlocks with a waiting change of the key

Open; left by [the queue rule](../../decisions/queue-rule.md). In PostgreSQL the change of the key waits without a lock, so the holder's update proceeds.

**Cause.** An `UPDATE` locks its row as `FOR NO KEY UPDATE`, and learns only from that row whether it changes a key. Its write then waits for the holders of the keys while it has the lock.

**Rejected,** unbuilt. The stronger lock for every assignment to a key column would block the ORMs that assign all columns. Withdrawing the lock at the write, as for
[a conditional lock](conditional-cursor-fails-after-waiting-for-child-inserter.md), needs the assignments and `BEFORE` triggers to run again.

**Test.** `sim.TestKnownBugUpdateOfKeyShareHolderDeadlocksWithWaitingKeyChange`.
