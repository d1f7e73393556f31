# Statements that waited for a row lock blocked every other large message

Found by an independent tester (a model). It was a regression of [the bound on messages](large-messages-exceed-memory.md).

**Symptom.** While 20 updates with parameters of 4 MB waited for one row, unrelated statements of 200 KB ran at 15 per second. With 72
waiters they got `53200`.

**Cause.** A waiter keeps its reservation, and all sizes shared one queue. An overdrawn pool admitted one account per stall of 50 ms, even
in place of one that had just ended, and a full pool none.

**Fix.** The pools of proxy and node have a headroom for accounts under 1 MiB. Each takes less than a sixteenth of what is free there, so
waiters of one size leave room for smaller messages. Memory that was admitted in a stall passes to the next waiter when it is released.

**Rejected.** Releasing a reservation once its request is sent: the proxy keeps the parameters for a retry, and the node for the statement.

**Cost.** Each bound is up to 16 MiB higher.
A burst gets nearer to the bounds: 200 transactions with 3 MB and `pg_sleep(1)` take 7 s instead of 22 s, with a peak of 616 MiB instead of 475 at
the proxy, and 230 instead of 228 at a node of 256 MiB (one run each).

**Second fix.** Waiters that held all 256 MiB of a proxy still blocked messages of 1 MiB or more, even those of the lock's holder if two older
transactions had taken the exemptions. Requests that a node has admitted no longer count toward that constant while the proxy's heap is under a quarter of
its memory. Beside 80 waiters with 4 MB, another such statement takes 0.2 s, and the proxy peaks at 813 MiB.

**Third fix.** Waiters that filled that quarter, or two thirds of a node, still blocked their lock's holder, since neither pool knew which transaction they
waited for. While a transaction has waited a second for memory, its proxy collects the lock waits of all nodes, as `pg_blocking_pids` does. A blocker
then counts as older than any other transaction, at the proxy and at the node. The holder of a session-level advisory lock comes next.
Each of the two classes has two exemptions of its own, so a pool can hold four more messages. Exempting every blocker would remove the bound.

**Open.** Unrelated large messages wait while the memory is full, and get `53200` after 30 s. So does the holder, if two older waiters are blockers
themselves and have taken those exemptions (`TestKnownBugLockWaitersWithOwnWaitersBlockTheirHolder`).

**Test.** `TestLockWaitersLeaveMemoryForLargeMessages`, `TestLockHolderPassesWaitersThatFillMemoryOfProxy` and `TestLockHolderPassesWaitersThatFillMemoryOfNode` in `internal/proxy`, and
`TestStalledMessagesLeaveBoundedHeadroomForSmallerOnes` and `TestMessagesReuseOvercommitUntilStallEnds` in `base/quota`.
