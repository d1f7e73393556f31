# A long transaction never committed, because its CPU time caused moves

Found by an independent tester (a model). On an otherwise idle cluster, a transaction that computed for 14 s over 40 partitions failed in 12 of 12 attempts, after about 8 moves each.

**Cause.** Its node counted as overloaded, so the balancer moved partitions that it had read. A move waited for at most 2 s, and a retry inherited nothing from an abort by a move.

**Fix.** A retry inherits the time that it has lost to moves. From 1 s, it postpones the moves of what it uses, and makes the source decline them for four times that loss, so each
abort multiplies the protection. The bound keeps an abandoned retry from blocking a scale-in, and the threshold keeps the short transactions of a spike out of it.
A node with a queue or a burst ignores the protection. So does one that has been leaving for 12 s, or for 2 s if a fault is the reason. A failover involves no release.

**Cost.** The first attempt is still lost, and its moves still happen. A field in the operation and one in the retry state. After 12 s, a leaving node no longer waits for interactive transactions either.

**Test.** `sim.TestTransactionThatMovesAbortCommitsAtRetry`, `sim.TestMoveProtectionIsBounded`. A first version of the former moved four partitions in a circle, and sometimes
saw no abort: a partition that has returned validates as if it had stayed.

**Open.** A node with a queue or a burst ignores the protection, since one transaction must not hold a hot show on a saturated node. So a retry can still starve during an overload (`sim.TestKnownBugOverloadedNodeAbortsProtectedRetry`).
Two changes were considered again, and not built. Honoring the protection after enough losses lets one long report keep every partition on a saturated node for its whole duration, which stalls a sale.
Waiting at most 2 s helps only transactions shorter than that, which moves rarely abort twice. A fix must hand the locks and reads of an open transaction to the next owner.
