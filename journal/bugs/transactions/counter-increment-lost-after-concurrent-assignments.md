# An increment disappeared at the next flush, after two overlapping assignments

Found by an independent tester (a model), without any fault. Two overlapping transactions ran `SET logins = logins + 1, failures = 0`, and a third
then added 1 to `failures`. It was 1 after the commit and 0 a few seconds later, in 39 of 60 rows. With a restock and guarded decrements, 40 seats were sold 66 times.

**Cause.** 0.5.0 let a counter update carry assignments in its delta, ordered by commit timestamp. An assignment B on two nodes can be applied after a later one A.
With a following addition C, the memtable summed (A+B)+C, and a flush or a read across layers A+(B+C). B+C was one assignment with the order of B, so A superseded C
too. `row.AppendSum` was not associative. Its test never added to an assigned column.

**Fix.** A counter update only adds; with any other assignment the statement locks its row. The same feature caused five more bugs:
[erased array elements](counter-update-erases-array-elements.md), [memory](../resource-limits/counter-sums-exceed-node-memory.md),
[oversized rows](../resource-limits/counter-update-exceeds-row-size-limit.md), [oversized records](../resource-limits/counter-updates-exceed-log-object-limit.md) and
[the order of notifications](notifications-out-of-commit-order-with-counter-update.md). Six repairs would still have left a winner that depends on clocks.

Removal alone would still lose data, because a new addition can meet a stored, superseded assignment. So a sum now keeps both the value that results if its
assignment wins, and the total of its additions, which applies if it loses. That is associative. Folding oldest first is no alternative: memtables, summaries and
compactions all sum deltas without their row. A sum that 0.5.0 has already stored lacks the total, and stays wrong.

The first generated workload for this bug passed on the old code, for three reasons. Simulated nodes flush every second, and fold only versions older than a second, so their
flushes hardly ever folded. A compaction starts from each run's summary, which had the correct grouping. And on a few hot rows, the next locked update hid the loss.
The workload now flushes every 3 s, as a real node does, and moves on through its rows. About one seed in six fails on 0.5.0.

**Cost.** An interactive transaction that updates one hot row with `updated_at = now()` commits about 37 times a second again, as in 0.4.0, instead of
[1,058](../../decisions/counter-algebra.md). Updates that only add are unchanged. Each sum of deltas looks for the field of orders in both operands. The format version is 7.

**Test.** `row.TestAssignmentsAndAdditionsHaveOneSumInEveryGrouping`, `lsm.TestPartitionsMatchModel`,
`sim.TestIncrementAfterOverlappingAssignmentsSurvivesFlushCompactionAndRecovery` and `sim.TestGeneratedResets`. `sim.TestAdditionsSurviveAssignmentsThatAnEarlierBuildStored` and
`e2e.TestHistoriesOfEarlierBuildsOpen` open stores that 0.5.0 wrote. The first of them came from that build's simulator, with the order of events forced.
