# The loss of the last slots went unnoticed after a crash of the controllers

Found by an independent tester (a model). The store undid both writes of the last 5 slots. The node and the proxy had reported them, and ran for another second. Then every process
crashed, and the cluster came up healthy with 97 of 102 acknowledged rows. 0.4.0 stops there.

**Cause.** [The counts](../../decisions/double-faults-of-the-log.md) were only in the controller's memory. So the window was the interval of checkpoints, 3 s, and not the documented 0.25 s.
A restart also ended a recovery that a count had stopped, with the loss.

**Fix.** The node updates its head for as long as it runs, not only in the first lap: 0.2 s apart, in the background, and after the first lap only for slots with records. The update
is conditional, so a delayed duplicate cannot lower the count. A seal reads the head before the ring. If a count that the head lacks stops the seal, the sealer writes it there.
`spec/double_fault.pml` was changed first.

At first only the seal read the head. Another tester then took a backup of the stopped cluster, which succeeded with 97 of 102 rows (backup-ignores-log-head). Now every read of an unsealed
log does, also for a branch, a stream and the collector.

| Rejected | Why |
|---|---|
| The controller stores the counts | The window grows by a heartbeat, and has no bound while no controller is active |
| A head only when the log goes quiet | A busy node that crashes would have none for a whole lap, which takes 2.7 s in a large cluster |
| Updates in addition to the slots | 7,224 PUT/s at 140 nodes, above the documented 6,500 |

**Open.** The loss of every copy of the last slots is unnoticed if the node ends within 0.2 s and one PUT of them (0.4 s more under a rate limit), or the store also undoes the head, and
no report reaches the controller that seals the node. Storage then equals that of a crash before the commit (`WITHOUT_ANY_COUNT`). The first case is [a trade-off](../../decisions/double-faults-of-the-log.md#what-a-protocol-can-detect): acknowledging only after the head is stored
would detect the two lost copies, at double the commit latency. No protocol can detect the second, in which the store undoes every write of the commit. A
report that arrives after the seal is logged only while the node is in the cluster state, for about a minute. `wal.TestKnownBugLossOfBothCopiesOfAnUncountedSlotIsUnnoticed` shows the window.

**Cost.** Up to 5 PUTs a second for each node that commits. Each replaces half a slot, so the bounds on the PUT rate hold, and the slot interval grows: by 1% at 4 nodes, 5% at 60, and from 50 to
57 ms from 150, which adds about 3 ms to the median commit there. A lone commit takes three PUTs instead of two. A seal, or a read of an unsealed log, takes one more round of GETs.

**Test.** `wal.TestHeadShowsThatAllCopiesOfTheLastSlotsWereUndone`, `wal.TestCommitsDoNotWaitForTheHead`, `sim.TestUndoneSlotStopsRecoveryAfterEveryProcessThatCountedItHasEnded`,
`sim.TestRecoveryThatACountHasStoppedStaysStoppedUnderANewController`.
