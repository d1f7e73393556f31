# A retry lock deadlocks the workers of a queue

Found by an independent tester (a model).

**Symptom.** Six workers claim the first open job with `FOR UPDATE` and a row limit of 1, and update it. Up to 9 of 90 updates get `40001` for a
deadlock. With `LIMIT 1`, `f724672` has that too (up to 3 of 90). With a row limit it had none, because it
[locked every row](../sessions/volatile-portal-runs-past-row-limit.md). `SKIP LOCKED` had none in either version.

**Cause.** After two conflicts, a worker's scan takes a range lock, and the worker then waits for the first row. The holder of that row has
scanned without a lock, and its update waits for the range. Most failures occur before the plan has learned to lock its scan.

**Attempt.** Forbidding implicit locks for such a portal removed the deadlocks of six workers, but with 32 workers 15 of 192 transactions
failed with conflicts in the claim, against none.

**Rejected.** Locking the range from the first execution would block the writers of rows that are never fetched.

**Fix.** The reads under an implicit lock are validated too. So the write of an interactive transaction ignores the locks of one that waits for
its row and has neither written, nor locked anything explicitly, nor sent its client a result. That one then has a conflict, which the server retries. If the two waits are on different nodes,
the deadlock probe makes this choice in place of the abort. The range stays locked, so the other waiters keep their order. A retry no longer pauses after
an attempt of 500 ms, which had let younger waiters overtake.

| Deadlock errors in 96 simulated jobs, claimed by primary key | Before | After |
|---|---|---|
| 6 workers, jobs of 200 ms | 1 | 0 |
| 6 workers, jobs of 1.5 s | 22 | 0 |

**Open.** After 32 conflicts the locks no longer yield, and the holder aborts as before. Without a bound, one of six workers that claimed through an index on
another node lost more than 60 jobs of 1.5 s in a row.

**Cost.** Such a claim can wait for 32 jobs where it waited for about 9. One field of the operation message.

**Test.** `sim.TestRetryLockYieldsToHolderOfFirstRow`. `sim.TestKnownBugQueueWorkerWithManyConflictsAbortsHolderOfRow` shows the open part.
