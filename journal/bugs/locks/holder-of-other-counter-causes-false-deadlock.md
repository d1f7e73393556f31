# The holder of another counter caused a false deadlock

Found by an independent tester (a model), by reading. A buyer waited for an undecided delta on `seats`. A transaction with a delta on `views`
of that row waited for the buyer, who was aborted although there was no cycle.

**Cause.** `ListBlockers` listed every holder that would block an exclusive request.

**Fix.** It lists a shared or escrow holder only if its columns conflict with the waiter's request, or with one ahead of it in the queue.

**Cost.** A deadlock probe also reads the queue up to its first exclusive request.

**Test.** `sim.TestHolderOfOtherCounterIsNoPartOfDeadlock`.
